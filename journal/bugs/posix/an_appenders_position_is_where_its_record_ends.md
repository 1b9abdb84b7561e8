# An appender's position named another record

**Found by.** an independent test of the mount.

**How it showed.** Two mounts appended in turns under `flock`, and 19 of 20 positions from `tell()` were wrong.

**Cause.** The kernel sets the position from its own size of the file. Taking a lock raised that only for files that were open for
reading.

**Fix.** It does so for a file that is open for writing too, at the cost of reading its last byte.
[A shortened file](an_appenders_position_follows_a_file_that_another_mount_has_shortened.md) takes more.

**Test.** The case of this name.
