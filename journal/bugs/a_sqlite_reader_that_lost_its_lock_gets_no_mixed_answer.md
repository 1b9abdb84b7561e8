# A SQLite reader that lost its lock gets a mixed answer

**Found by** an independent test of locks.

**How it showed.** A reader's mount was paused for over 10 s within a transaction. It summed to 200 where the answer was 100, and committed without an error. Under load, a sound database was reported as malformed.

**Cause.** Only writes and syncs check that locks still stand. `OpenFile::read` moves on to newer views even when the lock is known to be lost.

**Fix.** None yet. Left to try: fail such reads with an I/O error.

**Test.** `tests/faults/locks/a_sqlite_reader_that_lost_its_lock_gets_no_mixed_answer.py`, which is expected to fail.
