# An append from many buffers was torn

**Found by.** an independent test of the mount.

**How it showed.** Another mount's bytes stood within 7% of the records that `writev` had written from 301 buffers.

**Cause.** The kernel starts a new request after 256 pages, each buffer takes one at least, and no request says that another
follows.

**Fix.** For an append of up to 512 KiB from over 64 buffers, the mount reads the rest from the caller's memory, writes all as one
operation, and only acknowledges the requests that follow. Holding the first part back would have let later writes pass it if the
rest never came. With `io_uring`, or a program that the mount may not trace, the parts look like separate appends, and nothing can
tell.

**Test.** The case of this name, and `tests/test_mount_calls.py`.
