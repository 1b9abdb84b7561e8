# A broken link to the only gateway stopped some lanes

**Found by.** An independent test of network faults.

**How it showed.** At a site with one gateway, the link between it and the cutter broke. About a third of the other site's flushes
failed after 60 s, and those files did not arrive. The status showed the link as up. With two gateways all arrived.

**Cause.** Both ends of the broken link became cutters, each with a majority. A cutter gives way only to one that it hears, so
both went on, and the nodes followed different directories.

**Fix.** A node that is polled for 2 s by two cutters, of which one does not hear the other, takes the job with a higher
precedence than theirs (`rivalry.rs`). The precedence is fixed for a cutter's life, so no two ranks swap as nodes come and go, as
they would if nodes heard were counted. If the new cutter misses a node too, the job moves on. Cost: where no node hears all
others it keeps moving, ever more slowly, down to about once a minute for each node.

**Test.** `tests/faults/stalls/a_broken_link_to_the_gateway_stops_no_lane.py`, and `rivals` in the simulator.
