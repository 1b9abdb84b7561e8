# A hung partner's copy of an unacknowledged delete voided flushed appends

**Found by** reading the code, and then shown in the simulator.

**How it showed.** At a site of two nodes, the partner hung while it synced a delete. The job was killed, and its node gave the lane up. Another site appended through an open file and flushed. When the partner woke, the delete showed and the append was void.

**Cause.** A partner asked the author before it stored a doubtful copy, but not after a sync that had ended late. It also took the due copies from its queue before it dropped the expired ones.

**Fix.** If a sync ends over 1 s after the author's copy came, the node does not count it as held until it has asked the author. So no other node can rely on it meanwhile. It truncates what the author has given up, and drops that lane's queued copies.
The queue now expires first.

**Rejected on paper.** Truncating without asking: a site whose disks are all slow would never seal a batch.

**Cost.** Counted from the code. Such a copy is confirmed one round trip later, or counts 3 s later if its author is silent. It is then kept.

**Test.** `a_delete_that_a_hung_partner_was_syncing_spares_what_was_flushed_since` and `a_delete_that_a_hung_partner_had_queued_spares_what_was_flushed_since` in the simulator. Only the first was seen to fail without the fix.
