# One page of a file could be older than another that was read before it

**Found by** moving a test of `read` to `sendfile`, once `read` no longer used the kernel's pages.

**How it showed.** Another session overwrote a file while a program read it with `sendfile`. A page that the kernel lacked showed a new write, and then one that it had kept lacked an earlier write.
With an eviction before each read, that happened in every run. A mapping uses the same pages; `read` does not.

**Cause.** The mount dropped a file's older pages only just after it had answered a read of that file's pages, since dropping waits for those reads.

**Failed attempt.** Each such read first dropped all of its file's pages but those of the reads under way. With 32 threads that
sent from one growing file, the mount hung for good. From that we concluded that no fix exists, since the switch cannot be atomic. It need not be: only no new page may come before the old ones are gone.

**Fix.** Reads that would show a new state take turns. Each first drops the older pages of all files, around the reads that wait. A read that arrives meanwhile may have locked a page that
the dropping has yet to pass, so the dropping starts over without it. None is answered meanwhile, so that ends. A read of the state that the file's pages already have takes no turn.

**Many reads.** The kernel sends only so many reads in the background, and holds the others back with their pages locked. The mount cannot know those pages, so at first it gave up once 64 waited. A higher
limit only moves that. It now declines `FUSE_ASYNC_READ`, and the kernel holds no read in the foreground back. A read-ahead of over 1 MiB, which takes a raised `read_ahead_kb`, still locks more than its first request names.
That request fails if it would have to wait, which no program sees. `test_pages_never_go_back_while_hundreds_of_reads_wait` piles reads up behind a stopped mount. It passed without the fix until the old page
lay in the same file, behind the held reads, and read-ahead was off.

**What is left.** Another file's size is raised only if no read of that file waits.

**Test.** `test_pages_never_go_behind_another_file_or_another_page` in `tests/test_mount_pages.py`: with `sendfile`, 0.8.0 failed 6 of 12 runs, and this none. `test_pages_never_go_back_for_any_of_several_readers`
failed 4 of 9, and now none. `test_many_readers_of_changing_pages_never_hang` has 32 and 100 threads.
