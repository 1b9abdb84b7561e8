# A delete in a hung node's socket voided what was flushed since

**Found by** an independent test of the core.

**How it showed.** A node was paused. A job sent it the delete of a log, and was killed. Another job appended to the log through an open file, and flushed. When the node went on, the log was gone and the append void.

**Cause.** A write keeps the time that its session gave it, and the node stored whatever it found in its sockets.

**Fix.** After a standstill of over 0.5 s, by either clock, the node holds each earlier connection's next write until its client has answered a challenge. A dead job never does.
Closing those connections would have done too, but would move every idle session, with its locks, after each stall of a busy machine.

**Cost.** One round trip to the node for each session's first write after a standstill. A session that has sent over 4 MiB by then moves to another node.

[Other rules](../../stale-writes.md) cover a write that the node had already taken.

**Test.** The case of this name, and `a_delete_in_a_paused_nodes_socket_spares_what_was_flushed_since` in the simulator.
