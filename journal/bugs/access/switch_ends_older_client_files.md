# An open session outlasts `authority switch`

**Found by** an independent test of the operator's tools.

**How it showed.** A session with an older client file went on reading and writing after `authority switch`, until `drop`. New sessions failed, but only because the client distrusted the nodes' new keys.

**Cause.** Nodes trust the old authority until `drop` (`Authorities::with_trusted`), and `Remote::check` treats clients and nodes alike.

**Fix.** The key files that `switch` writes mark the old authority as good for nodes only. A node that takes one up ends the connections of that authority's clients, and refuses new ones.

**Test.** `tests/faults/access/switch_ends_older_client_files.py`, and `after_the_switch_the_old_authority_speaks_for_nodes_and_for_no_client` in `plait-net`.
