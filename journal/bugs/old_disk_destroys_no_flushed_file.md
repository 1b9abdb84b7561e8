# An old disk brought back renames over flushed files, without their bytes

**Found by** an independent test of restores.

**How it showed.** After a site was restored, and one node then got a newer backup, reads of flushed files timed out there.

**Cause.** The disk brought a cut that had published the renames. A cutter must join every cut that a node has stored, so it could not hold them back.

**Fix.** Only in part. By [hollow copies](../hollow-copies.md), the flushed versions are no longer freed, the status lists the bytes as missing, and `declare-lost` brings the files back at every site. On real processes that took two rounds, since the disk had also left a missing range, and the bytes were accepted as lost only after that. Until then their reads fail. Two ways to need no operator failed on paper. A node whose cut the cutter ignores makes no usable offers, so its lanes would stall. Passing over the renames wherever a search has failed would let one cut give different bytes at different sites and times.

A third way is left to try. While the nodes that have caught up meet every majority, a restarted node could drop its stored cut and take theirs. The renames would then be late
records, and be held back. That alone does not pass the case: other sessions had read the renamed files, so `Late::review` lets the renames in for their sake. It would have to
hide those sessions' acknowledged writes too, until an operator decides. So one of the two waits for an operator either way, as long as no write may show without its cause.

**Test.** The case of this name still fails, since it declares nothing. `old_disks::wiped::a_published_rename_that_comes_back_without_its_bytes_is_reported_and_holds_no_floor` shows the files come back.
