# Writes stayed at their site while the cutter missed two nodes

**Found by.** An independent test of network faults.

**How it showed.** At a site of five, the cutter lost its links to the two holders of a lane. Writes were published, but 4 to 7 of
30 flushes failed after 60 s, and those files did not reach the other site. The status listed them as missing, though both copies
were sound.

**Cause.** The two holders ran a rival cutter. The other site heeded only the higher-numbered one, which listed them as down, so
it never pulled their lane.

**Fix.** [A node that hears both takes over](a_broken_link_to_the_gateway_stops_no_lane.md).

**Test.** `tests/faults/stalls/writes_ship_while_the_cutter_misses_two_nodes.py`, and `rivals` in the simulator.
