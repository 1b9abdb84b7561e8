# A large put that changed nodes at a waiting site failed

**Found by.** A review of the wait after a restart.

**How it showed.** A site restarted while it was cut off. A put over 256 KiB lost its node after staging its blocks, and failed as
unavailable.

**Cause.** Its commit names blocks of another node's lane. A waiting node cannot know the bar, so taking it could acknowledge
bytes that are freed.

**Fix.** No bar that a node has forgotten can have passed a block that was sealed after its process began, which is why it takes
its own lanes' blocks. It now asks its neighbours at its start how far their lanes are sealed, and takes all blocks beyond that
(`home/uploads.rs`). A put still fails at a node that started after its first block, and above 24 nodes if it began in the first 3
s of the wait. Cost: two messages for each pair of nodes.

**Test.** `restarts::a_large_put_that_changes_nodes_at_a_waiting_site_succeeds` in the simulator, and the test after it.
