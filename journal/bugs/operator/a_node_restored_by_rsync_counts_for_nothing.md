# A node that is restored in place by `rsync` still passes for current

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster's only site had three nodes. While one was down, the others published a new version of a file. One of those died, the other was restored with
`rsync -a --delete backup/ data/`, and the first started again. A new session read the old version with no error, in 5 of 5 runs. With the data directory deleted before the same `rsync`, the site waits.

**Promise.** Every later session at a site sees a write that was published there (docs/guarantees.md). "A node notices that its data directory was copied or restored, as by `cp`, `tar` or `rsync`",
and a copy counts for nothing beside disks that are none (docs/recovery.md).

**Cause.** `rsync` skips unchanged files, and `original::mark` in crates/store/src/original.rs renews its marks only for a new topology or policy. If neither has changed since the backup, `is_copy` is false.
So the disk counts in `Quorum::has_every_cut`. By reading, the other rules for copies are off too: `weigh_vouch` takes a vouch for a disk that lacks bytes, and `tails::answer` trusts old terms.
The manual asks for `touch DATA/original` only after the rollback of a snapshot.

**Fix.** A node changes the size of `original-time` when it starts, with each topology and policy, and every 5 s. So `rsync` puts that file back, which leaves its time of change later than its time of modification.
Making the first mark anew that often would take three syncs each time, and a crash between them would leave no mark.

**Cost.** One change of an inode every 5 s, with no sync. A backup from a node's last 5 s of running still passes for current.

**Test.** The case of this name.
