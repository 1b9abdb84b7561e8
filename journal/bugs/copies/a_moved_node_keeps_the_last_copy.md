# A starting node discarded the last copy of acknowledged writes

**Found by** an independent test of the fix that [discards unsealed batches](../stale_writes/a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since.md). No release had it.

**How it showed.** Two nodes of five acknowledged puts while cut off, and lost power. One lost its disk, and the operator moved that node to the other's machine. The other then started and truncated the puts.

**Cause.** A starting node asks only the nodes of other machines, so it left out its former partner. The others' proof lapsed only with a change of the site's node numbers.

**Fix.** The proof lapses with any change of the topology's version or checksum. That also covers a node that was added and removed again.

**Cost.** After any change of the topology, a crashed node's unsealed batches stay, and show.

**Test.** The case of this name, and `an_acknowledged_write_stays_when_its_partner_is_moved_to_its_machine` in the simulator.
