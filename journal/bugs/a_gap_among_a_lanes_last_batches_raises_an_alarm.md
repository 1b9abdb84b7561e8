# A gap among a lane's last batches raises no alarm

**Found by** a review of the rule for gaps.

**How it showed.** Two batches were under way together and were acknowledged. Before any cut had them, faults took every copy of the first.
A write in the second stayed hidden, and the status said "caught up".

**Cause.** No later batch says that the first was sealed, so the gap looks like a power cut's torn tail.

**Fix.** None yet. Telling them apart would take [a second sync before each
acknowledgement](../witnesses.md#a-batch-says-how-far-its-lane-was-sealed).

**Test.** `a_gap_among_a_lanes_last_batches_raises_an_alarm` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
