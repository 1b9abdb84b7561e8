# `link` gives `ENOENT` for a file whose other name its mount has just removed

**Found by** the test of serial orders.

**How it showed.** Twice, where two programs shared a mount. One removed or replaced a name of a hard link, and a `link` of the remaining name failed. Nothing was lost.

**Cause.** By reading: the kernel had counted one link, and the removal made that none. It then ignored the look-up's count, since another call overlapped it, and Linux links no file without a name.

**Fix.** Open. Not tried. The mount would have to prove the count as it does [the size](../../the-kernels-size.md). Repeat the call.

**Test.** `tests/test_mount_serial.py` ends as an expected failure when it meets this.
