# A full quota did not hold while the majority paused

**Found by.** An independent test of the fixes.

**How it showed.** With two of three nodes paused for 1.7 s, a container with a quota of 100,000 bytes came to hold 190,000.

**Cause.** A node forgot a container's count after a minute without writes, and went by zero if no new one came in time. Release
0.6.0 does so after a pause of 4 s. A node without a majority now waits less, so that its sessions' writes are acknowledged at
all.

**Fix.** A node keeps each container's last count. That alone would miss what other nodes and sites have written since, so the cutter
tells all nodes of its counts, and counts each container with a quota unasked. A node that has just started, or whose quota is new,
still goes by zero until it is told: it has to acknowledge writes without a majority.

**Cost.** An idle container with a quota is counted every 10 s, or after 100 times as long as that takes. A site begins at most one such count a second,
and runs one at a time. Each node gets at most one more message a second for each container, which changes the wire format.

**Test.** The case of this name, and `an_idle_node_without_a_majority_goes_by_the_sites_last_count` in the simulator.
