# A rename failed when its site restarted

**How it showed.** A rename in a mount failed with `EIO`, three times in five restarts. Python's rename of a directory had once raised
`ExpiredError` though it took effect.

**Cause.** Claims are votes in memory. A restart ends them, so the rename was refused when it was sent again, or its release failed
after it had been acknowledged. An earlier node may have stored a refused rename, so the session then failed all its queued writes, or ended.

**Fix.** The session drops only the refused rename, and reports a lost lock, also where the node had said "expired". The rename claims
again and looks: it is done if the target began with its key, and is made again if the source is still the same file. Should the first
record show after all, both move the same files to the same paths. If neither holds, it fails as unavailable, which says that it may have
taken effect. An acknowledged rename has passed its panels, so a failed release no longer fails it.

My first version dropped the refused rename whatever had become of its caller. The simulation then showed a later put without it,
though the old log had stored it. A write that is concurrent with the call may pass it, but not one that follows a call which has failed
or was cancelled. So the session drops a rename only while its caller waits, and ends, as it did before, if that caller gives up. A mount's goes on.

**Test.** The case of this name, and `no_write_passes_an_interrupted_rename_that_its_caller_has_given_up` in the simulation. Its oracle has
no notion of a rename that is made again, so the second attempt is tested only on real processes.
