# A grown site of two misses a published write

**Open.**

**How it shows.** A site of two gets a third node, which one old node never hears. The other two publish a file while the site is cut off. Then the second old node stops, and the new node's disk is replaced.
Once the links are back, new sessions read the old file.

**Cause.** [Half of the earlier members](a_grown_site_does_not_trust_an_emptied_newcomer.md) may go on after asking another site, and no other site had heard of that cut.

**Options.** Neither was built.

| Option | Cost |
| --- | --- |
| Half is never enough. | A site of two that replaces a dead machine waits for `vouch` or the removal. That was [an outage of its own](../operator/growing_beside_a_dead_node_keeps_the_site_serving.md). |
| Another site stores that the new node has voted, before its vote counts. Half is enough only without such word. | A new stored field, and a site that grows in a partition counts no new node until the heal. |

**Test.** The test of this name in the simulator, which is expected to fail.
