# Files that began under one name shared a small limit of locks

**Found by.** An independent test of the fixes.

**How it showed.** A mount got `ENOLCK` at 4,096 ranges in five such files, and at the 2,049th locked file that it had renamed
from one temporary name.

**Cause.** Since [a lock's identity](two_files_that_concurrent_renames_leave_have_a_lock_each.md) is its file's first path, they
are ranges of one lock at the site.

**Fix.** The 4,096 ranges are counted for each descent, and a key may have 16,384. That has room for all of a mount's 4,096 locks on whole files,
which take two ranges each if they were locked before their rename. In a debug build on a busy machine, 2,100 such files took 140 s.

**Left open.** Such files still share the 16,384, and then get `ENOLCK`. Every call about a key carries all its ranges, so that cannot go without another protocol.
With no limit, a lock took 2 ms among the first 900 ranges and 7 ms at 8,000. To reach 16,384 took about 150 s, and the locks then still held.

**Test.** The case of this name.
