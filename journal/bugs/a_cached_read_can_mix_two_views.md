# With `--cache-reads`, one `read` can mix two views

**Found by.** A review of the manual, which states it as a limit.

**How it showed.** A `read` during an overwrite can have pages from before and after it. Pages behind `mmap` and `sendfile` can
also stay old for a moment, and so can attributes after an `O_PATH` open.

**Cause.** The kernel serves these without a request, so the mount is not told where such a call begins or ends.

**Fix.** None that keeps the option. A reader can lose its processor between two pages for any time, and then copies whichever
page is there. The mount cannot tell that from two calls, of which the second must show an overwrite once the mount has shown
anything later. So one of the two is wrong, or the mount fails every open reader of a file that is overwritten, its own writers
included, since they share the pages. To have each `read` ask first is what the default does, and there it has one view. [Other
designs](../mount-pages.md#old-pages) deadlock or leave the moment open.
To fail the first read of pages after an overwrite would make the call short, but another reader can bring the new page in unasked.

**Test.** `test_a_cached_read_has_one_view` in `tests/test_mount_pages.py`, expected to fail.
