# Writes missed the name of a hard link that another mount had renamed

**Found by.** A review of the fix for open hard links.

**How it showed.** After `ln a b`, a job opened `b`, and another mount renamed it to `c`. The job's later lines were not in `c`,
and `close` succeeded.

**Cause.** A name that had gone was dropped from the inode, whether it was removed or renamed. `fsync` and `close` checked only
the first name.

**Fix.** They ask about every name that the file has had while it was open for writing, as does the check that follows writes. If
a rename left a write behind, the writers get `ESTALE`, as for any renamed file. It costs those calls a few questions for each
name.

**Test.** The test of this name in `tests/test_mount_links.py`.
