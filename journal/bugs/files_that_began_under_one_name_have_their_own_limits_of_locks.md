# Files that began under one name share a limit of locks

**Found by.** An independent test of the fixes.

**How it showed.** A mount got `ENOLCK` at 4,096 ranges in five such files, and at the 2,049th locked file that it had renamed
from one temporary name.

**Cause.** Since [a lock's identity](two_files_that_concurrent_renames_leave_have_a_lock_each.md) is its file's first path, they
are ranges of one lock at the site.

**Fix.** None yet. Left to try: count ranges for each descent.

**Test.** The case of this name, which is expected to fail.
