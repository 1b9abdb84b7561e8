# A restart of the node with the longest history shortened the site's for good

**Found by.** An independent test of the operator's tools.

**How it showed.** With one node at a day and the others at none, stopping that node for 10 s expired all earlier states.

**Cause.** A new cutter took the longest length among the nodes that it had heard.

**Fix.** Pledges, now of version 5, store each node's length. Nothing ages while one is unknown.

**Cost.** About 8 bytes for each node in a revision. A node that has never run holds up ageing until it starts or is removed.

**Test.** tests/faults/operator/the_longest_history_holds_while_its_node_restarts.py
