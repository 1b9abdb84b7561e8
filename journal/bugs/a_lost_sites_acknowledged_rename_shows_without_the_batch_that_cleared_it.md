# A lost site's acknowledged rename passed for unacknowledged

**Found by** the simulator (seeds 1000020630, 1000020248 and 1000041855 at `a147adc`).

**How it showed.** A site was lost with the batch that cleared a rename. The survivors had the rename, and [gave it up](a_hung_machines_rename_brings_back_no_freed_write.md). Acknowledged writes that depended on it stayed hidden, with nothing to declare.

**Cause.** The lack of that batch counted as proof, though it may not have shipped. What a retired site had published was ignored, and so was a whole cut that the rename's own session depended on.

**Fix.** A retired site's record may have been cleared, unless it was abandoned before. Both kinds of cut show that it was published.

**Cost.** A rename that really was unacknowledged, and late, gets in if its site is retired before the floor has passed its batch.

**Test.** The test of this name in the simulator.
