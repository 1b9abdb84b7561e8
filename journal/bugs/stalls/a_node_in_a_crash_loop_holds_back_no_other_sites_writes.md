# A node in a crash loop froze its site's view of other sites

**Found by** an independent test of outages.

**How it showed.** One node of three lived for 0.3 s at a time. Remote writes in the lanes that it kept took 10.6 s to show, which is as long as the loop lasted.

**Cause.** A lane left its keeper only when that fell silent for 0.4 s, and went back with its first report. Each new process reported, and died before its first
pull had come back from the other site. So the node was never down, or so briefly that its neighbour got no further either.

**Fix.** The cutter lists a node as unsteady when a restarted process is replaced before it has answered for 5 s, and until one has. `Listing::standing` ranks it
with the slow nodes. So everything that already avoids those avoids it: keepers, partners, couriers, repairs, and the choice of a replica or a holder for a read. It still
votes and acknowledges, and keeps lanes if no better node is up. A new cutter inherits the mark and counts the 5 s anew.

The longest time from a put to a read at another site, in the simulator, over each of three nodes in a loop of 5.5 s. The third was the cutter.

| Down for | Lives for | Before | After |
| --- | --- | --- | --- |
| no time | 0.1 s | 2.2 s | 0.6 s |
| 0.1 s | 0.03 s | 5.7 s | 0.7 s |
| 0.1 s | 0.1 s | 5.7 s | 0.5 s |
| 0.3 s | 0.03 s | 5.8 s | 0.8 s |
| 0.3 s | 0.1 s | 5.7 s | 0.9 s |
| 0.3 s | 0.2 s | 0.9 s | 0.9 s |
| 1 s | 0.1 s | 0.7 s | 0.7 s |
| the whole time | | 0.6 s | not run |

With real processes the case's longest wait is now 1.2 s, and 1.6 s with 1 s between restarts.

**Not chosen.** Each process could call itself slow for its first seconds, which needs no memory at the cutter. But when a whole site starts, its earliest node
would then keep every lane for a moment, and each single restart would move lanes for longer than it must.

**Left open.** A node whose link comes and goes is not marked. `plait status` does not show the mark.

**Tests.** `tests/faults/stalls/a_node_in_a_crash_loop_holds_back_no_other_sites_writes.py`, and `crash_loops` in the simulator.
