# A crashed node's unacknowledged delete voided what was flushed since

**Found by** an independent test's reading of the code. An independent test of the core then showed it on 25 real nodes, past the first fix.

**How it showed.** A node crashed with the only copy of a delete. Others went on appending to that file through open files, and flushed. When the node returned, the delete showed, and the appends were void.

**Cause.** The delete sorts below the appends, like one from across a partition. That it was never acknowledged was recorded nowhere, and one copy looks the same when the partner's disk has been lost.

**The first fix fell short.** A starting node asked all nodes of the other machines whether they had run since before the batch, and never had it. That proof lived in their memory. It lapsed when any
of them restarted, with any [change of topology](../copies/a_moved_node_keeps_the_last_copy.md), and above 24 nodes, where the questions would have connected every pair.

**Fix.** A partner confirms a lane's copies in a *term* with a random id. The author stores that id before it counts the term's first copy, so after a crash it knows whom to ask: mostly one node.
A partner ends the term when the author falls silent, and stores how far it had confirmed. Later copies get a new term, so the stored account can never become false, not even on a disk that is
rolled back. The starting node truncates what all its terms rule out. Otherwise it replaces the stored terms before it offers the batches, since those may then be sealed with anyone.

The [notes on absent nodes](../../restarts-beside-a-dead-node.md) would not do as that account: a note is erased when its node returns, and a snapshot can bring it back.

**Cost.** The first write that a lane seals with a partner waits for one more local sync, and so does the first after any node of the site has restarted. A start with unsealed batches takes a round trip and a sync more,
or 1.5 s if a partner is silent. Each data directory has two more slots of 256 KiB.

**What is left.** In this case the delete still shows, the appends are void, and [`plait lost`](../../lost-writes.md) gives them.

- The partner stopped within about a second of the author, or it and [its deputies](../stalls/a_dead_partner_kept_an_unacknowledged_delete_alive.md) are silent when that returns. A partner that has lost its last second looks the same.

**Rejected.** Keeping such appends in a [late file](../../late-files.md) is unsafe, since they may have been freed before the delete comes. Clearing every put and delete, as is done for
[renames](../renames/a_hung_machines_rename_brings_back_no_freed_write.md), would double their syncs.

**Test.** `k06_a_crashed_nodes_delete_spares_what_was_flushed_at_25_nodes`, and `old_disks::tails` in the simulator, with 30 nodes, restarts of all other nodes and a changed topology.
A node that does not restart [gives its lane up](../../stale-writes.md).
