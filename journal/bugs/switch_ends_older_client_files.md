# An open session outlasts `authority switch`

**Found by** an independent test of the operator's tools.

**How it showed.** A session with an older client file went on reading and writing after `authority switch`, until `drop`. New sessions failed, but only because the client distrusted the nodes' new keys.

**Cause.** Nodes trust the old authority until `drop` (`Authorities::with_trusted`), and `Remote::check` treats clients and nodes alike.

**Fix.** None yet. Left to try: refuse the old authority's clients from `switch` on.

**Test.** `tests/faults/access/switch_ends_older_client_files.py`, which is expected to fail.
