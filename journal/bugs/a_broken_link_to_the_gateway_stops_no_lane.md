# A broken link to the only gateway stops some lanes

**Found by** an independent test of network faults.

**How it showed.** At a site with one gateway, the link between it and the cutter broke. About a third of the other site's flushes failed after 60 s, and those files did not arrive. The status showed the link as up. With two gateways all arrived.

**Cause.** From reading the code, not confirmed: both ends of the broken link become cutters. The third node follows the one that hears no other site, and so keeps none of that site's lanes. The gateway assigns some of them to the third node, which leaves them without a keeper.

**Fix.** None yet.

**Test.** `tests/faults/stalls/a_broken_link_to_the_gateway_stops_no_lane.py`, which is expected to fail.
