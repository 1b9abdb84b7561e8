# A node that had missed two replacements never rejoined

**Found by** an independent test of the operator's commands.

**How it showed.** It ran and stayed down.

**Cause.** It dropped the polls of nodes that it did not know, and had no address to ask them at.

**Fix.** The cutter sends the topology to the nodes that it lists as down.

**Test.** `tests/faults/stalls/a_returning_node_learns_the_topology.py`.
