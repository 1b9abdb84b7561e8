# A session read old bytes after its write was declared lost

**Found by** an independent test of lost disks.

**How it showed.** With no error, it read the version that it had replaced.

**Cause.** The cut passes a lost range and the index skips its records, so the session's positions seemed covered.

**Fix.** A session remembers how far into each lane it has written or seen. Nodes tell it of each loss, and it ends if the range starts before that. So it may also end for a range that it never touched, in a lane that it did.

**Test.** `tests/faults/copies/a_session_is_told_when_its_write_is_declared_lost.py`.
