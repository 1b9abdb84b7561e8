# One node's outage fills a site that is two thirds full

**Found by** an independent test of the operator's tools.

**How it showed.** One node of three was away for longer than `repair_after`, and came back with its disk. The others were then nine tenths full, and every put failed with "no space".

**Cause.** `census::order_repairs` copies until its target is full, which is where writes are refused. Nothing releases a third copy once its node is back.

**Fix.** None yet. Left to try: release surplus copies. That needs a proof that two others stay, since two holders must never each drop theirs. Stopping a repair sooner would leave data with one copy beside free room.

**Test.** `tests/faults/stalls/one_nodes_outage_does_not_fill_the_site.py`, which is expected to fail.
