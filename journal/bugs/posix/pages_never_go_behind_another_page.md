# One page of a file can be older than another that was read before it

**Open.** **Found by** moving a test of `read` to `sendfile`, once `read` no longer used the kernel's pages.

**How it shows.** Another session overwrites a file while a program reads it with `sendfile`. A page that the kernel lacked shows a new write, and then one that it had kept lacks an earlier write.
With an eviction before each read, that happened in four runs of four. Without one it happened in 3 runs of 55, and in 6 of 150 with 0.7.0.
A mapping uses the same pages; `read` does not.

**Cause.** The mount drops a file's older pages only just after it has answered a read of that file's pages, since dropping waits for those reads.

**Failed attempt.** Each such read first dropped all of its file's pages but those of the reads under way. The test then passed three times of three. But with 32 threads that
sent from one growing file, the mount hung for good, where the longest call had taken 0.7 s. The likely cause: the kernel holds further reads back with their pages locked, and dropping waits for those.

**Test.** `test_pages_never_go_behind_another_file_or_another_page` in `tests/test_mount_pages.py`, marked as expected to fail with and without evictions.
