# A failed sync of the index did not stop the node

**Found by.** An independent test of the store.

**How it showed.** Every sync of the index's checkpoints gave `EIO` for 30 s, and `health --strict` passed.

**Cause.** The index logged the failure and tried again. The ballast ignored it too.

**Fix.** `EIO` or `EROFS` from writing an index file, and a failed sync of the ballast, take the disk out of service like any
other. The node hears of the index's failure with its next write. The audit log may be on another disk, so its failure still only
marks a gap.

**Test.** `tests/faults/store/a_failed_index_sync_stops_the_node.py`.
