# A dead holder's write shows under the next holder

**Found by** an independent test of locks, which showed a documented limit on real processes.

**How it showed.** All three nodes of a site went down during a holder's write, and one started late. The next holder of the exclusive lock read the old contents. When the third node returned, the dead holder's line appeared in the file.

**Cause.** Voters track writes under way only in memory. After the restart, `Roundup::has_heard_enough` does without the absent node, and the end of its lane is not fenced.

**Fix.** None yet. Left to try: fence that lane, or wait for its node.

**Test.** `tests/faults/locks/no_write_shows_after_the_next_holder_has_looked.py`, which is expected to fail.
