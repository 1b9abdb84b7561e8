# A node on 16 KiB sectors could not restart

**Found by.** An independent test of the store.

**How it showed.** On XFS with such sectors a write was acknowledged, and the next start failed with `EINVAL`.

**Cause.** Direct reads assumed an alignment of 4 KiB.

**Fix.** The scanner asks `statx` for the file's alignment.

**Test.** `tests/faults/store/a_disk_with_large_sectors_outlasts_a_restart.py`.
