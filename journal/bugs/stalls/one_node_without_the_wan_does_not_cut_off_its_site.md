# A cutter without the WAN cuts off its whole site

**Found by** an independent test of network faults.

**How it showed.** The cutter lost its route to the other sites, but still reached its own. All 12 flushes failed after 60 s, and no new file left the site. `health --strict` passed, and the status showed both links as up.

**Cause.** The cutter alone sent digests, and stayed elected though no site heard it. The other sites took all its nodes to be down, and pulled none of their new lanes.

**Fix.** While another site does not hear the cutter, its digests and its word on the floor leave through any node of its site that is up.
That costs one more local message each while a site is silent. Its questions after a restart still leave only from the cutter.

**Test.** `tests/faults/stalls/one_node_without_the_wan_does_not_cut_off_its_site.py`.
