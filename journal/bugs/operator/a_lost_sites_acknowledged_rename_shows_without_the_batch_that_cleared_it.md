# A lost site's acknowledged rename passed for unacknowledged

**Found by** the simulator (seeds 1000020630, 1000020248 and 1000041855 at `a147adc`).

**How it showed.** A site was lost with the batch that cleared a rename. The survivors had the rename, and [gave it up](../renames/a_hung_machines_rename_brings_back_no_freed_write.md). Acknowledged writes that depended on it stayed hidden, with nothing to declare.

**Cause.** The lack of that batch counted as proof, though it may not have shipped. What a retired site had published was ignored, and so was a whole cut that the rename's own session depended on.

**Fix.** Both kinds of cut now show that it was published. Without those, [the floor at the retirement](a_lost_sites_acknowledged_rename_is_not_dropped.md) decides. Taking every such record of a retired site for
cleared was built and undone: it [let in renames that had been dropped](../stale_writes/a_dropped_rename_stays_dropped_when_its_site_is_retired.md), which is worse than losing a
write that was never flushed.

**Kept.** A rename that is given up is in the status as dropped, and [`plait lost`](../../lost-writes.md) lists its target. The file stays at its old path.

**Test.** The test of this name in the simulator, and `a_dropped_rename_is_listed_until_it_is_dismissed`.
