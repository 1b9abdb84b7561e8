# Copies of removed nodes served a job

**Found by.** An independent test of known limits.

**How it showed.** Two removed nodes started from earlier images, gave a job an old file, and took a put that the site never showed.

**Cause.** They were a majority of their old topology, and a lone site trusted its disks although they were copies.

**Fix.** They now wait, so reads and commands fail. [The design](../../one-gate-for-catching-up.md). They refuse plain writes too, unless all nodes of their topology run and that has other sites: those look just like a restored site that is cut off, which must go on writing. Removed nodes on a snapshot of a volume still serve.

**Cost.** A lone site needs `vouch` after a restore, for writes too. So does a restored site that is cut off and lacks a node.

**Test.** `tests/faults/operator/k68_removed_nodes_acknowledge_no_write.py`.
