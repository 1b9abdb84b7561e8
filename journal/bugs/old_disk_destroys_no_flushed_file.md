# An old disk brought back renames over flushed files, without their bytes

**Found by** an independent test of restores.

**How it showed.** After a site was restored, and one node then got a newer backup, reads of flushed files timed out there.

**Cause.** The disk brought a cut that had published the renames. A cutter must join every cut that a node has stored, so it could not hold them back.

**Fix.** Only in part. By [hollow copies](../hollow-copies.md), the flushed versions are no longer freed, the status lists the bytes as missing, and `declare-lost` brings the files back at every site. On real processes that took two rounds, since the disk had also left a missing range, and the bytes were accepted as lost only after that. Until then their reads fail. Two ways to need no operator failed on paper. A node whose cut the cutter ignores makes no usable offers, so its lanes would stall. Passing over the renames wherever a search has failed would let one cut give different bytes at different sites and times.

**Test.** The case of this name still fails, since it declares nothing. `old_disks::wiped::a_published_rename_that_comes_back_without_its_bytes_is_reported_and_holds_no_floor` shows the files come back.
