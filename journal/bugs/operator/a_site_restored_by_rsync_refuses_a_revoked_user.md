# A restore in place by `rsync` is not noticed, so a revoked user is served

**Found by.** An independent test of the operator's commands.

**How it showed.** A cluster's only site was backed up, a user was revoked, and the site was restored with `rsync -a --delete backup/ data/`.
It served after 3 s with no `vouch`. The revoked user read a file and replaced it, and her write stayed after a later `vouch`.
With the data directories deleted before the same `rsync`, the site waits and she gets nothing.

**Promise.** "A node notices that its data directory was copied or restored, as by `cp`, `tar` or `rsync`", and a cluster's only site then needs `vouch`,
which brings it the revocations (docs/recovery.md). A node refuses revoked credentials "before it serves its first read, if it restarts, even on an old disk" (docs/access.md).

**Cause.** `rsync` skips a file whose size and mtime are unchanged, so `original` keeps its inode and its time of change. `original::mark` in
crates/store/src/original.rs makes a new mark only for a new version of the topology. A revocation, a quota or a clearing of history changes no topology.
So after such a restore every rule that asks `is_restored` takes the disks for current.

**Fix.** A running node [keeps changing a second mark](a_node_restored_by_rsync_counts_for_nothing.md). The first attempt renewed that only for a new policy, and so missed every other restore in place.

**Test.** The case of this name.
