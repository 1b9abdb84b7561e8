# A crashed node's unacknowledged delete voided what was flushed since

**Found by** an independent test's reading of the code, and shown in the simulator.

**How it showed.** A node crashed with the only copy of a delete. Others went on appending to that file through open files, and flushed. When the node returned, the delete showed, and the appends were void.

**Cause.** The delete sorts below the appends, like one from across a partition. That it was never acknowledged was recorded nowhere, and one copy looks the same when the partner's disk has been lost.

**Fix.** Each node asks the author of each new lane of its site how far that is written. Every later batch is made while the asking process runs, so that process knows whether its node ever had a copy.
A node that starts with batches of its own beyond its cut first asks all nodes of the other machines, and stands still meanwhile. What they all rule out was never sealed, and it truncates that. If one cannot tell,
the batches stay. Being a [witness](../../witnesses.md) would not do as proof: a doubt also ends on an operator's word, or when the author answers from an empty disk.

**Cost.** Such a start takes a round trip more, or 1.5 s if a node is silent and no other says so. Each start costs two messages for each node of the site, and a change of the topology two for each pair. No write costs more.

**What is left.** The delete shows as before in these cases. The appends are then void, and [`plait lost`](../../lost-writes.md) gives them.

- Another node of the site has restarted since the delete, or is silent when the node returns.
- The topology has [changed](../copies/a_moved_node_keeps_the_last_copy.md) since the delete, in any way.
- The node only hung, or the delete's copy was still in a paused partner's socket.
- The delete came before the others had asked about its lane, just after the node's start.
- The site has more than 24 nodes. The questions would connect every pair of them.

**Rejected.** Keeping such appends in a [late file](../../late-files.md) is unsafe, since they may have been freed before the delete comes. Clearing every put and delete, as is done for
[renames](../renames/a_hung_machines_rename_brings_back_no_freed_write.md), would double their syncs.

**Test.** `old_disks::tails` in the simulator. What is left has `an_unacknowledged_delete_spares_what_was_flushed_after_a_second_restart`. The tests of late records now restart a second node, or drop these messages, so that their record stays.
