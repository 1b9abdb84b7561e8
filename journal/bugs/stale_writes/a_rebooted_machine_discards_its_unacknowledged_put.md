# After a quick reset of a machine, its unacknowledged put still voided a synced write

**Found by** an independent test of the fix that [discards unsealed batches](a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since.md).

**How it showed.** A machine was reset with the only copy of a put that empties a log. Another job added a line and synced. The node started 9 s later and kept its batch, so the log was empty.
It took a kernel without `TCP_RTO_MAX_MS`, as is Linux before 6.15.

**Cause.** The others answered the starting node on their connections to its dead process. TCP's backoff held the answers for longer than the 1.5 s that it waits.

**Fix.** Each such answer also goes over a new connection, which then closes. The first to arrive counts. Replacing the old connection would let other messages overtake each other.

**Cost.** A handshake for each answer, only when a node starts with batches beyond its cut.

**Test.** The case of this name.
