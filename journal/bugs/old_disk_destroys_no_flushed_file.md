# An old disk brought back renames over flushed files, without their bytes

**Found by** an independent test of restores.

**How it showed.** After a site was restored, and one node then got a newer backup, reads of flushed files timed out there.

**Cause.** The disk brought a cut that had published the renames. A cutter must join every cut that a node has stored, so it could not hold them back.

**Fix.** Only in part. By [hollow copies](../hollow-copies.md), the flushed versions are no longer freed, the status lists the bytes as missing, and `declare-lost` brings the files back at every site. On real processes that took two rounds, since the disk had also left a missing range, and the bytes were accepted as lost only after that. Until then their reads fail. Two ways to need no operator failed on paper. A node whose cut the cutter ignores makes no usable offers, so its lanes would stall. Passing over the renames wherever a search has failed would let one cut give different bytes at different sites and times.

A third way was tried on real processes: the restarted node drops its stored cut and takes that of the nodes that have caught up, so the renames are late records and are held back.
The trial deleted the cut's slots from the restored disk.

| Trial | Outcome |
| --- | --- |
| No stored cut | The case still fails. Other sessions had read the renamed files, so `Late::review` lets the renames in for their sake. |
| Nor does a reader let a late record in | The case passes, and flushes work. But the readers' acknowledged writes are held back with the renames, and `a_write_that_depends_on_a_rename_whose_bytes_went_with_its_site_shows_all_the_same` fails. |

So either the flushed file or its readers' acknowledged writes wait for an operator, as long as no write may show without its cause. The second is the lesser harm, but it was not built:
a node's lanes, its index and a cutter that it starts all go by its stored cut before it has heard the others, and no cut may go back within a process.

**Test.** The case of this name still fails, since it declares nothing. `old_disks::wiped::a_published_rename_that_comes_back_without_its_bytes_is_reported_and_holds_no_floor` shows the files come back.
