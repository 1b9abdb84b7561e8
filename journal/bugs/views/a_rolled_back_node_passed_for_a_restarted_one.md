# A node on a snapshot of its volume passed for one that had only restarted

**Found by** reading.

**How it showed.**

- Beside a dead node, `plait flush` missed a write that the two had acknowledged.
- At three nodes, it and a node that lagged denied a published file.
- Two sites that were rolled back to before a placement exchanged that container.
- Removed nodes that started from snapshots acknowledged plain writes.

**Cause.** Only a copy of the files left a sign. Every other disk was trusted.

**Fix.** A disk is trusted if [the machine's memory proves it](../../dead-machines.md#which-disks-count). Any one other is taken for a snapshot, and its topology for a copy's.

**What is left.** A whole site that has rebooted looks like one that has lost power, and must go on. So the first two remain for a rollback during a power cut, and the last at a cluster's only site or for all of a site's former nodes.

**Tests.** `absent::dead::no_old_disk_excuses_a_dead_node` and `a_snapshot_beside_a_dead_node_denies_no_published_file` in the simulator, and `tests/test_reboots.py`.
