# Jobs that share a lock file, which its holder removes, exit with 125

**Found by.** An independent test of the fixes.

**How it showed.** Three mounts create, lock, unlink and close one file, and write nothing. Closes fail with `ESTALE`. The lock
has one holder.

**Cause.** Not traced. A waiter's empty creation may count as a void write.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
