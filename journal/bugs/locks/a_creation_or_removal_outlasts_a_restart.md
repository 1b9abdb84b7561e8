# A restart of the site failed `mkdir`, `unlink` and `O_EXCL`

**How it showed.** Such a call got `EIO` if its site restarted under it, and might have taken effect.

**Cause.** Its claim lived in the voters' memory. Either its write was refused, or the release of the claim failed.

**Fix.** A claimed write that goes to a second node is put to its panel. If that has forgotten the claim, the session asks for the locks again and looks at the name.
Unless someone else has changed that, the same operation goes out again under its old order key, so it counts once. A remover that finds the name gone asks the index whose delete that was. A creator whose release fails checks that the file is its own.

Having the mount repeat the whole call would have been simpler. But an exclusive `open` has returned by then, and a second attempt cannot tell its own file from a rival's.

**What is left.** The call still fails with `EIO` if another program changed the name in between, or if the mount held a lock on a file.

**Test.** `no_call_fails_under_random_restarts`, and the simulator's `interrupted` tests.
