# With `--cache-reads`, one `read` can mix two views

**Found by.** a review of the manual, which states it as a limit.

**How it showed.** A `read` during an overwrite can have pages from before and after it. Pages behind `mmap` and `sendfile` can
also stay old for a moment, and so can attributes after an `O_PATH` open.

**Cause.** The kernel serves these without a request, so the mount is not told where such a call begins or ends.

**Fix.** None yet: [the designs that were tried](../mount-pages.md#old-pages) either deadlock or leave the moment open, and no new
one was built. By default every `read` reaches the mount, and has one view.

**Test.** None shows it as a failure.
