# A lock's taker misses the last holder's write through a new hard link

**Found by** an independent test of the mount.

**How it showed.** It read the old bytes in 28 of 28 rounds.

**Cause.** The unlock did not catch up the names that the file had got since its `open`.

**Fix.** An unlock [syncs every written file](../../changes-by-path.md). That page has the cost.

**Test.** `tests/faults/mount/a_locks_taker_sees_the_last_holders_writes_through_a_new_hard_link.py`, and `tests/test_mount_serial.py`.
