# An append shows twice after a lost rename is undone

**Found by.** An independent test of the fixes for `declare-lost`.

**How it showed.** A survivor appended to a log through a mount, while a lost site's rename of it was held back. The declaration
undid the rename. The line was then in the log, and also in a late file.

**Cause.** The rows of a late file are made from the departure as it arrives, and count in every view that has it. Whether it is
undone depends on the records at another path.

**Fix.** `declare-lost` now [only ends the lane](../../ended-lanes.md), so the rename never shows. With `--let-in` the line still shows twice.

Three rules had been built in the index, and each was probed with what may happen to the log next. Each shows the line once right after the
declaration, and each then does harm. No byte was lost, and the log itself was right, so none was merged.

| Rule | What broke |
| --- | --- |
| A late file is hidden while the old path's version has its rename as undone, or a later rename has taken the restored file | Deleting or replacing the log brought the late file back with the deleted line, and a watch was not told of it. The index reads no further than a put or a delete, and prunes what is below. Finding the old path also took a scan of the container's departures. |
| A late file is hidden if its rename's freight is lost, and no site that is left had shown it | If the lost site had also begun a new log, as a rotation does, the survivor's line was in no file. |
| The write is void at the old path, and stays in the late file | The declaration took a line out of the log that readers had seen there. If someone had already deleted the late file as a duplicate, as under 0.7.0, the line was in no file. |

An exact rule must know whether the first put or delete after the rename had seen it. Records do not say that, and pruning keeps only the last of them.

**Test.** The case of this name.
