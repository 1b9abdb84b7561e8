# A full site of three nodes lists only a part of what a lost site took with it

**Found by** an independent test of the operator's tools.

**How it showed.** Arden flushed 40 files, wrote far more than fits at Brisk, replaced the files, and was lost and retired. Brisk's status listed only some of the bytes that it lacked: in one run 4 MiB of 65.
After `declare-lost`, nothing was listed as missing, yet up to 41 files failed as unavailable, so their flushed versions could not be read. `health` spoke only of full disks and of data that is short of copies.
A restart did not help. Once the nodes had room, the status listed the other 61 MiB. That happened in about a third of the runs, and never in three in which the nodes got room first. In two runs with 0.12.0, such a site listed nothing at all.

**Promise.** "If the data is lost with another site, `plait status` lists it as missing once you have retired that site. `declare-lost` then brings the earlier versions back" (docs/space.md).

**Cause.** One search covers a frame of a pack, which can span many megabytes of batches without their data. A holder ends its answer at 2 MiB, and a search with such an answer proves nothing gone.
A node with room stores that part, so its next search gets further. A full one drops it, and got the same answer in every sweep. Bytes were thus never listed if each of their holders also lacked, in the same frame,
over 2 MiB that a neighbour had. A log of each sweep's lacks showed two such nodes.

**A wrong guess** was that full nodes each took another's copy for whole, through `is_on_offer`. That was false for the lacks that were stuck.

**Fix.** After an answer that was cut short, a full disk asks the same holder for the rest. It leaves out what live holders say that they have, so that it does not fetch all of that in vain.

**Cost.** One more question in such a search, or more where a holder has bytes that it does not yet report. Not timed.

**Test.** The case of this name. Without the fix it failed in 4 of 22 runs, of which three had disks of unequal size. With it, 22 of 22 passed, 11 of them with such disks.
The simulation cannot show the bug, since its disks name what they lack batch by batch.
