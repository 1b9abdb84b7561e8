# A gap among a lane's last batches raised no alarm

**Found by** a review of the rule for gaps.

**How it showed.** Two batches were under way together and were acknowledged. Before any cut had them, faults took every copy of the first.
A write in the second stayed hidden, and the status said "caught up".

**Cause.** No later batch said that the first was sealed, so the gap looked like a power cut's torn tail.

**Fix.** A write is acknowledged only once a sealed batch says that all before the write's own batch was sealed. A batch that is made on a
sealed lane says that itself. Otherwise the write waits for a later batch, which is empty if no other comes.

**Cost.** A write whose batch overlaps the one before waits for one more sync. A writer that waits for each acknowledgement on a quiet node
pays nothing, and nor do staged blocks. If every copy of that later batch is lost too, nothing is left to raise the alarm.

Since 0.10.0 only a batch that is full before its turn pays that: see [one seal](../../one-seal.md).

**Test.** `last_copies::a_gap_among_a_lanes_last_batches_raises_an_alarm` in the simulator.
