# `mkdir -p` failed while a file beside it was deleted

**Found by.** the history checker, which had since retried the call.

**How it showed.** `ENOENT`, `ESTALE` or `EEXIST`, about once in 500 races.

**Cause.** An implicit directory goes with its last file, also between the steps of `mkdir -p`.

**Fix.** A `mkdir` makes the implicit directories on its path explicit, the one that it finds taken included. It does so too for a
parent that the mount showed within five seconds and that has only emptied, since `os.makedirs` looks first. Those directories
then outlast their files. The kernel answers `EEXIST` by itself, so the mount must see the call in `/proc`: a program that it may
not trace can still lose the race. The checker no longer retries.

**Test.** The case of this name, and one without a race in `tests/test_mount_calls.py`.
