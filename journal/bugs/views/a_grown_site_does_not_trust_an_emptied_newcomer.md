# A grown site took an emptied node for a new one

**Found by.** An independent test of the fix for growth.

**How it showed.** A lone site grew from two nodes to three. One old node was cut off, and the other two published. Then one
stopped and the other lost its disk. The first node served the old bytes.

**Cause.** [Half of the earlier members](../operator/growing_beside_a_dead_node_keeps_the_site_serving.md) counted as enough, and the empty
disk as proof that it had never voted.

**Fix.** Half is enough only where another site is asked what this one has published. A lone site cannot tell this from the
replacement of a dead machine, so it waits for `vouch` or the removal. The stale view remains possible if the other sites were cut
off too: see [that entry](a_grown_site_of_two_that_was_cut_off_does_not_trust_an_emptied_newcomer.md).

**Test.** The case of this name.
