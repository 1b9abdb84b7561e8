# One client used up the clock, and others' appends vanished

**Found by** reading the code, and then shown by an independent test of access.

**How it showed.** After 530 writes, each stamped a year past the last cut, only the first of another user's three appends showed.

**Cause.** A stamp could be a year past the cut, and raised the cut. At the end of the range all stamps are equal, and readers
count equal keys once.

**Fix.** A stamp may be a year past the site's clock, or 0.1 ms past its cut. While the cut stands still, that room grows at a
quarter of the clock's speed, so honest sessions never use it up. Both together are slower than the clock, so nobody gains on it.
No stamp is taken from the upper half of the range. A session that has seen a later time than its node, and one over a year ahead,
now moves to another node where it did not before.

**Test.** `tests/faults/access/one_client_cannot_use_up_the_clock.py`.
