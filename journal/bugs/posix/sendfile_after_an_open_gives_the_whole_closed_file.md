# `sendfile` ends at a closed file's old size

**Found by** an independent test of the mount.

**How it showed.** 39 of 40 copies were cut short, of files that were opened after another mount had lengthened and closed them.

**Cause.** Linux ignored the size in the mount's answer, since a notice overlapped the look-up. The `open` then saw nothing to tell.

**Fix.** The mount [proves the kernel's size](../../the-kernels-size.md) before it answers. That page has the cost.

**Test.** `tests/faults/posix/sendfile_after_an_open_gives_the_whole_closed_file.py`, and `tests/test_mount_sizes.py`.
