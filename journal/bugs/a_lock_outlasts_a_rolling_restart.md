# A rolling restart gives a held lock away

**Found by** an independent test of locks.

**How it showed.** Nodes were restarted in turn as the manual says, waiting for `plait health --strict --wait` each time. Another mount then got a lock that was still held, and the first holder's next write failed with `EIO`. Waiting 4 s longer between nodes avoided it.

**Cause.** A restarted voter recovers its votes, which live in memory, only when it is first asked. An idle holder renews every 2 s, and the health check passes sooner, so the other voters stop before the first has recovered.

**Fix.** None yet. Left to try: recover votes at start, and have the strict health check wait for that.

**Test.** `tests/faults/locks/a_lock_outlasts_a_rolling_restart.py`, which is expected to fail.
