# An appender's position named another record

**Found by.** an independent test of the mount.

**How it showed.** Two mounts appended in turns under `flock`, and 19 of 20 positions from `tell()` were wrong.

**Cause.** The kernel sets the position from its own size of the file. Taking a lock raised that only for files that were open for
reading.

**Fix.** It does so for a file that is open for writing too, at the cost of reading its last byte. No notice lowers the kernel's
size, so after another mount has shortened the file the position is too high until a `stat`.

**Test.** The case of this name.
One with a shortened file in `tests/test_mount_calls.py` is expected to fail.
