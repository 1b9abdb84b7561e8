# A restart of the node with the longest history shortened the site's for good

**Found by.** An independent test of history.

**How it showed.** With one node at a day and the others at none, stopping that node for 10 s expired all earlier states.

**Cause.** A new cutter took the longest length among the nodes that it had heard.

**Fix.** Pledges, now of version 5, store each node's length. At first nothing aged while one was unknown. That stopped all freeing at a new site that had restarted without a node.

**Cost.** About 8 bytes for each node in a revision. A node's length counts only once the site has heard it under this release.

**Test.** tests/faults/history/the_longest_history_holds_while_its_node_is_down.py
