# A SQLite reader that lost its lock gets a mixed answer

**Found by** an independent test of locks.

**How it showed.** A reader's mount was paused for over 10 s within a transaction. It summed to 200 where the answer was 100, and committed without an error. Under load, a sound database was reported as malformed.

**Cause.** Only writes and syncs check that locks still stand. `OpenFile::read` moves on to newer views even when the lock is known to be lost.

**Fix.** A read of a locked file asks the panel whether the lock stands, once for each state in which it finds the file, and fails with `ENOLCK`
if not. With `EIO`, SQLite called the database malformed. That costs one trip for the first read under a lock, and one after each change. A lease on the mount's clock would save it, but a suspended
machine's clock stands still. Reads of other files do not ask: they would fail for every program of the mount.

**Test.** `tests/faults/locks/a_sqlite_reader_that_lost_its_lock_gets_no_mixed_answer.py`.
