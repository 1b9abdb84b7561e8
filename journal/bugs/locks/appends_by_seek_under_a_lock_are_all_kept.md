# A lock's holder overwrites the last holder's record

**Found by** an independent test of the mount.

**How it showed.** Two mounts took turns under `flock` to seek to the end and write, beside readers. A record was lost within 300.

**Cause.** Linux ignored the size in the mount's answer, since each reader's `open` sent a notice for the inode.

**Fix.** The mount [proves the kernel's size](../../the-kernels-size.md) before it answers. That page has the cost.

**Test.** `tests/faults/locks/appends_by_seek_under_a_lock_are_all_kept.py`, and `tests/test_mount_sizes.py`.
