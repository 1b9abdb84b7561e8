# A grown site of two missed a published write

**How it showed.** A site of two got a third node, which one old node never heard. The other two published a file while the site was cut off. Then the second old node stopped, and the new node's disk was replaced.
Once the links were back, new sessions read the old file.

**Cause.** [Half of the earlier members](a_grown_site_does_not_trust_an_emptied_newcomer.md) may go on after asking another site. Each half did so in turn, with another process of the new node.

**Fix.** Only an added node's first process counts as new.

- It has no vote in a round until the old nodes in that round have heard of it. They take no later process for new.
- Half of the old nodes go on only with a process that most nodes of the first other site have certified. Each of those certifies one process, of a node that was added while it ran.

Nothing is stored. If that site is silent, or most of it has restarted since the node was added, the half waits for `vouch` or the removal.

| Other options | Cost |
| --- | --- |
| Half is never enough. | A site of two that replaces a dead machine always waits. That was [an outage of its own](../operator/growing_beside_a_dead_node_keeps_the_site_serving.md). |
| Any other site will do. | The two halves may ask different ones. |
| `plait admin apply` says that the node is new. | A new node brings its topology along, so it can vote before that. |

**Test.** The test of this name in the simulator.
