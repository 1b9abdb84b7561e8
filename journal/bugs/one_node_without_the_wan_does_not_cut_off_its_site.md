# A cutter without the WAN cuts off its whole site

**Found by** an independent test of network faults.

**How it showed.** The cutter lost its route to the other sites, but still reached its own. All 12 flushes failed after 60 s, and no new file left the site. `health --strict` passed, and the status showed both links as up.

**Cause.** The cutter alone sends digests, and never through another node of its site. It stays elected though no site hears it. The other sites take all its nodes to be down, and pull none of their new lanes.

**Fix.** None yet. Left to try: send digests through another node, or replace a cutter that `is_deaf` shows to be unheard.

**Test.** `tests/faults/stalls/one_node_without_the_wan_does_not_cut_off_its_site.py`, which is expected to fail.
