# A crashed node's unacknowledged delete voids what was flushed since

**Open.** **Found by** an independent test's reading of the code, and shown in the simulator.

**How it shows.** A node crashes with the only copy of a delete. Others go on appending to that file through open files, and flush. When the node returns, long after the retention window,
the delete shows, and the appends are void. By reading, a put does the same.

**Cause.** The delete sorts below the appends, like one from across a partition. That it was never acknowledged is recorded nowhere.

**Why it is open.** A rename can be [given up](a_hung_machines_rename_brings_back_no_freed_write.md) because a later batch clears each one that is acknowledged. A put or delete has no such batch, and one copy looks
the same when the partner's disk has been lost. So giving it up could drop an acknowledged write. Clearing every put and delete would double their syncs.
The first of two designs was ruled out by argument, and the second was built:

| Design | Outcome |
| --- | --- |
| Keep such appends in a [late file](../late-files.md) | Unsafe. They may have been deleted and freed before the late delete comes. One crash would then leave an unreadable file at some replicas, and fail flushes. |
| A starting node discards the end of its old lanes that no other node has | It worked, but is not merged. Each node asks the author of a new lane how far that is written, so it knows of every later batch whether it had a copy. A starting node truncates what all nodes of the other machines rule out. The test below passed, as did one with real processes, and one in which the partner's disk is lost or restored. But its messages change every simulated run, and seed 76 of the fixed seeds then meets [another open bug](an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere.md). It does not help after a second fault, or with a node that only hung. |

**Test.** `known_issues::a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since` in the simulator.
