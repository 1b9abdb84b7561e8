# A write after `SEEK_END` overwrites another mount's append

**Found by** an independent test of the mount.

**How it showed.** A program that had mapped a file sought its end two seconds after another mount's append. It got the old end, and its row replaced the other's.

**Cause.** Linux ignored the size in the mount's answer, since the mount dropped the file's pages during the request.

**Fix.** The mount [proves the kernel's size](../../the-kernels-size.md) before it answers. That page has the cost.

**Test.** `tests/faults/posix/a_write_after_seeking_to_the_end_spares_a_closed_append.py`, and `tests/test_mount_sizes.py`.
