# A mapping of the size that `fstat` gave raises `SIGBUS`

**Found by** an independent test of the mount.

**How it showed.** A reader mapped a file anew after another mount's append, and died.

**Cause.** Linux ignored the size in the mount's answer, since the mount dropped the file's pages during the `fstat`. The program got the new size all the same.

**Fix.** The mount [proves the kernel's size](../../the-kernels-size.md) before it answers. That page has the cost.

**Test.** `tests/faults/posix/a_mapping_reaches_the_size_that_fstat_gave.py`, and `tests/test_mount_sizes.py`.
