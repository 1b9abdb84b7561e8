# Dead data stayed for good in a stored file that had under 16 KiB of it

**Found by.** A test of freeing a dismissed void write, which failed in 4 of 52 runs under load.

**How it showed.** `freed_bytes` stayed 2 to 5 KB short of the 10 MiB that had died.

**Cause.** The kernel splits a large write at the pages of the program's buffer, so its last piece has under 4 KiB. Now and then that piece began a new segment,
and nothing followed it. A node rewrote no file for a gain under 16 KiB, so those bytes stayed on the disk, also after `clear-history`. A search of the disks for the write's last bytes found them in 14 of 80 runs.
The first guess, that a pack's own bytes were counted, was wrong.

**Fix.** Any file is rewritten once a thirty-second of it is dead. For a gain under 16 KiB it first waits until it is 30 s or four windows old.

**Cost.** A lane with a trickle of deletes rewrites a file of under 512 KiB at most that often.

**Test.** `a_small_file_is_freed_too_once_it_is_no_longer_new` in crates/store/tests/store/free.rs.
