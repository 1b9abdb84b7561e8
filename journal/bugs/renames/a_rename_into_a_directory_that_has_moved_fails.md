# A rename into a directory that had moved brought it back

**Found by** an independent test of the mount.

**How it showed.** Just after one mount had renamed a directory, another renamed a file into it by the old path. That succeeded, and the old directory came back with that one file.

**Cause.** The rename checked its two directories against the cache before it asked the panel, and not afterwards.

**Fix.** It checks them again. That costs nothing unless the panel had news.

**Test.** `tests/faults/renames/a_rename_into_a_directory_that_has_moved_fails.py`.
