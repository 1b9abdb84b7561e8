# A new disk revives the old copies of one machine, and `plait lost` then fails for good

**Found by** an independent test of the operator's tools.

**How it showed.** A site of three nodes was taken away from a container, without `--force`, while one node was down. That node returned. Then another got an empty disk, or the site grew by a node. An upgrade from 0.12.0 is enough too, since that release left no note.
From then on `plait lost` there failed as unavailable, also after the site was added to the container again, and its table did not show an unsaved file. `drain --wait` of another node timed out
on bytes that were "short of copies" in the old copies, and `remove` refused it. Only `place --delete-old-copies` is left. A node that restarts on its own disk does no harm.

**Promise.** "Copies that only one machine kept, because it was down when the site left, have no write of their own, and `plait lost` passes over them" (docs/placement.md).

**Cause.** `Keepers::may_have_writes` in crates/node/src/zones.rs lets a disk without the note `.left` join any neighbour's old copies, since 270b728e. The third node then sees two machines, and joins too.
So `old_copies` in crates/client/src/lost/misplaced.rs no longer passes over them. But the two other disks rightly deleted their shares, so those copies lack batches and shards for good.

**Fix, for an upgrade.** A node leaves the notes for the departures that its disk knows of, before it upgrades that.

**Still open, for a new disk.** No fix was built. The rule that causes this stays, since without it an empty disk hides the only copy of a write from `plait lost`, which is worse.
A new disk cannot tell whether its predecessor was the keeper's partner, and a third node's note does not prove that it was not. The keeper would have to learn how far the site had shipped when it left, and compare its own batches with that.

**Test.** The case of this name.
