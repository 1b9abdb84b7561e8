# A lost site's acknowledged renames were dropped at the survivors

**Found by** an independent test of the operator's tools.

**How it showed.** Of 40 jobs that renamed files while their site was lost, up to 9 had their last rename dropped, though the survivor had its record and all its bytes.

**Cause.** The batch that cleared it never shipped. Once the floor had passed it, it looked like a hung node's rename, which is [given up](../renames/a_hung_machines_rename_brings_back_no_freed_write.md).

**Fix.** The two differ in when the floor passed them. A hung node's was passed while its site still consented to floors. A lost site's was passed only after the retirement, since no floor rises
without a silent site. So the cutter notes the prepared floor at each retirement, and a rename that this had not passed counts as cleared, unless its lane shows otherwise.
A later cutter lacks that note. But once the floor is beyond a rename's place, the stored horizon says whether it was ever given up.

**Tried first.** Counting all of a retired site's renames as cleared [let in dropped ones](../stale_writes/a_dropped_rename_stays_dropped_when_its_site_is_retired.md).
Storing the time in the topology was not built. It would change a signed format to close only the first gap below.

**What is left,** by reading. The rename is still dropped if the cutter changes while the floor lies between its view and its place in the lane.
And a hung node's rename gets in if its site is lost before the next batch ships, and an earlier write of its log stays held back for a whole window, so that no cutter has judged it.

**Cost.** Such a rename also shows if it was not acknowledged, as any write may.

**Test.** The case of this name, and in the simulator `a_lost_sites_rename_shows_though_no_survivor_knows_that_it_was_published` and `a_dropped_rename_at_the_end_of_its_lane_stays_dropped_when_its_site_is_retired`.
