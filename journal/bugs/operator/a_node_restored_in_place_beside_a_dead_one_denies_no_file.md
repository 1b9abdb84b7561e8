# A node that is restored in place beside a dead one denies a published file

**Found by.** An independent test of the core.

**How it shows.** Two nodes of three publish a file while the third is down. One dies, and the other is restored with `rsync -a --delete backup/ data/`.
After 3 s it and the third node say that the file does not exist. If the data directory is deleted before the same `rsync`, the site waits for the dead node.

**Promise.** Every later session at a site sees a published write. "A node notices that its data directory was copied or restored, as by `cp`, `tar` or `rsync`", and a copy then counts for nothing beside
original disks (docs/recovery.md). The known issues name only a snapshot, or a backup and a second restart.

**Cause.** `rsync` skips `original` and `original-policy`, since their sizes and mtimes are unchanged. `original::mark` renews them only for a new topology or policy.
So the disk passes for an original, and [the rule for copies](../views/a_restored_node_beside_a_dead_one_denied_a_file.md) does not apply. By reading, neither does the tail recovery's rule for a backup's terms.

**Fix.** The same as for [an old version after such a restore](a_node_restored_by_rsync_counts_for_nothing.md).

**Test.** The case of this name.
