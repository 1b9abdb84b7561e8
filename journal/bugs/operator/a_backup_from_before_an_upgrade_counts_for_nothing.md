# A backup from before an upgrade passes for current once it is restored in place

**Found by** an independent test of the mark that tells a restored data directory.

**How it showed.** A cluster's only site was backed up under 0.12.0, and upgraded. While one of its three nodes was down, the others published a new version of a file. One of those died,
the other was restored with `rsync -a --delete backup/ data/`, and the first started again. A new session read the old version with no error, in 5 of 5 runs, and so it did with a real backup of 0.12.0.
With the data directory deleted before the same `rsync`, the site waits.

**Promise.** Every later session at a site sees a write that was published there (docs/guarantees.md). A node notices a restore by `rsync`, unless the backup is of its last 5 s of running (docs/recovery.md).
It may be given "a backup of any age" (docs/deployment.md).

**Cause.** Such a backup has no `original-time`, so `rsync` deletes that file or leaves it, and `is_copy` in crates/store/src/original.rs finds nothing wrong. The upgrade does not renew `original`, which `rsync` therefore skips.
It was a gap in the fix for [a restore in place](a_node_restored_by_rsync_counts_for_nothing.md).

**Fix.** `original.id` has one more field, so the first start after an upgrade makes the mark anew.

**Cost.** Three syncs, once.

**Test.** The case of this name.
