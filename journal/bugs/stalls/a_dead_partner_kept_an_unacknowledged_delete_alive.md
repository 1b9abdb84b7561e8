# A crashed node kept its unacknowledged delete if its partner had died since

**Found by** reading the code, and then shown in the simulator.

**How it showed.** A node crashed with the only copy of a delete, and others flushed appends to that file. Its partner died later. When the first node returned, the delete voided the appends.

**Cause.** Only the partner had [the account](../stale_writes/a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since.md) which proves that the delete was never sealed.

**Fix.** An ended term's account never changes, so any node can give it. The partner sends it to two *deputies* on other machines, which store it. A starting node takes a deputy's word if the partner stays silent,
the deputy has caught up, and its own disk is not known to be a copy.

**Cost.** Two messages and two syncs for each term that ends. Deputies' accounts share the 512 places of a node's own.

**What is left.** The account is sent once. A partner that fails within about a second of the author has left none, and the disks then equal those of a run in which the delete was acknowledged.

**Test.** `an_unacknowledged_delete_spares_what_was_flushed_though_its_partner_has_died_since` in the simulator.
