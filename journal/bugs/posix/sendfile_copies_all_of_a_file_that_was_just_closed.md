# `sendfile` ended at a file's earlier size

**Found by.** an independent test of the mount.

**How it showed.** A copy of a file that another mount had just closed had 100 of 200 bytes.

**Cause.** The kernel had the size from a cached look-up, and `open` did not correct it.

**Fix.** [Every look-up asks](a_script_that_was_just_closed_runs_in_another_mount.md), and `open` tells the kernel of a greater
size, since one through `/proc` has no look-up.

**Test.** The case of this name, and `tests/test_mount_calls.py`.
