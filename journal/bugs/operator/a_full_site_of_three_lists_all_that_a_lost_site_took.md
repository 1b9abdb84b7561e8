# A full site of three nodes lists only a part of what a lost site took with it

**Found by** an independent test of the operator's tools.

**How it showed.** Arden flushed 40 files, wrote far more than fits at Brisk, replaced the files, and was lost and retired. Brisk's status listed only some of the bytes that it lacked: in one run 4 MiB of 65.
After `declare-lost`, nothing was listed as missing, yet up to 41 files failed as unavailable, so their flushed versions could not be read. `health` spoke only of full disks and of data that is short of copies.
A restart did not help. Once the nodes had room, the status listed the other 61 MiB. That happened in about a third of the runs, and never in three in which the nodes got room first. In two runs with 0.12.0, such a site listed nothing at all.

**Promise.** "If the data is lost with another site, `plait status` lists it as missing once you have retired that site. `declare-lost` then brings the earlier versions back" (docs/space.md).

**Cause.** Not traced. In the failing runs one node had about 130 KiB free, and in the one that was examined only one node logged "no holder has these bytes". `Seeker::seek` in crates/core/src/copies/refill.rs lets a full disk skip
each lack that `is_on_offer`, which goes by the other holders' reports. So full nodes may each take another's copy for whole.

**Test.** The case of this name.
