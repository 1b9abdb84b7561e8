# One node's outage fills a site that is two thirds full

**Found by** an independent test of the operator's tools.

**How it showed.** One node of three was away for longer than `repair_after`, and came back with its disk. The others were then nine tenths full, and every put failed with "no space".

**Cause.** `census::order_repairs` copies until its target is full, which is where writes are refused. Nothing releases a third copy once its node is back.

**Fix.** A node with less than a third of its disk free gives up surplus copies below the floor (`reclaim/surplus.rs`). Two other machines must first read and verify every byte that it has there. No node gives that proof for a lane while it gives up some of the lane, so two holders never each drop theirs. The cost is one read of the range on each of the three. A file stays if only part of it is surplus, or if it has dead bytes that a witness has freed. Stopping a repair sooner would have left data with one copy beside free room.

**Test.** `tests/faults/stalls/one_nodes_outage_does_not_fill_the_site.py`, and `crates/sim/tests/sim/surplus.rs`.
