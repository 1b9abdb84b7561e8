# An appender's position lay beyond a file that another mount had shortened

**Found by.** A review of the fix for appenders' positions.

**How it showed.** Another mount truncated a log under a lock. The appender took the lock and wrote, and `tell` counted the bytes
that had gone.

**Cause.** The kernel takes the position from the size that it last heard of. A notice can raise that size, and only an answer can
lower it.

**Fix.** Before an appender gets a lock on a file that has shrunk, the mount calls `stat` on it through its own directory. The
thread that does so first gives up its descriptors, or `SIGKILL` could leave it waiting for its own process. The cost is a look-up
for each lock on a file that is open for writing. A mount behind `/dev/fd/N` does not know its directory, so there the program
must still call `stat`.

**Test.** The test of this name in `tests/test_mount_calls.py`.
