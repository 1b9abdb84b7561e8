# A lock's next holder misses what the dead one synced

**Found by** an independent test of locks.

**How it showed.** A holder's mount and two of five nodes died after its `fsync`, before the write was published. The next holder read an empty file. The line appeared once those nodes were back.

**Cause.** Voters forget a write when it is on two disks, and learn of it again only from a release. After an expiry they rely on a roundup, and `has_heard_enough` does without a silent minority, which may have both copies.

**Fix.** None yet. Left to try: wait or fail in that state, as `plait flush` does.

**Test.** `tests/faults/locks/a_locks_next_holder_sees_what_the_dead_one_synced.py`, which is expected to fail.
