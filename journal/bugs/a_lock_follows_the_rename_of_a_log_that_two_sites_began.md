# A lock has two holders after the rename of a log that two sites began

**Found by.** An independent test of the fixes.

**How it showed.** An earlier append from another site arrived over 2 s after the lock was taken. After a rename, a second lock
was granted.

**Cause.** By reading: a file's identity is a hash of its first write, which the late append changes.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
