# Writes stay at their site while the cutter misses two nodes

**Found by** an independent test of network faults.

**How it showed.** At a site of five, the cutter lost its links to the two holders of a lane. Writes were published, but 4 to 7 of 30 flushes failed after 60 s, and those files did not reach the other site. The status listed them as missing, though both copies were sound.

**Cause.** From reading the code, not confirmed: the two holders run a rival cutter. The other site heeds only the higher-numbered cutter, which lists them as down, so it never pulls their lane. The remaining nodes follow that cutter too, and make no third copy.

**Fix.** None yet.

**Test.** `tests/faults/stalls/writes_ship_while_the_cutter_misses_two_nodes.py`, which is expected to fail.
