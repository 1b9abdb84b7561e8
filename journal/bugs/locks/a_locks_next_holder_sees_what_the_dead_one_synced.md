# A lock's next holder misses what the dead one synced

**Found by** an independent test of locks.

**How it showed.** A holder's mount and two of five nodes died after its `fsync`, before the write was published. The next holder read an empty file. The line appeared once those nodes were back.

**Cause.** Voters forget a write when it is on two disks, and learn of it again only from a release. After an expiry they rely on a roundup, and `has_heard_enough` does without a silent minority, which may have both copies.

**Fix.** The grant that follows an expiry waits for a [proof](../../locks.md#proofs). While two machines are silent, that one lock fails with `ENOLCK`.

**Test.** `tests/faults/locks/a_locks_next_holder_sees_what_the_dead_one_synced.py`, and in the simulation
`the_next_holder_waits_for_a_dead_ones_write_whose_two_disks_are_down`.
