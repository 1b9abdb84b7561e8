# A write under a lock is lost to a move by `link` and `unlink`

**Found by** an independent test of the mount.

**How it showed.** All calls succeeded, and the line was in no file in 114 of 132 rounds.

**Cause.** The unlock counted the write as handed over, but neither announced it nor gave it to the new name.

**Fix.** An unlock [syncs every written file](../../changes-by-path.md). That page has the cost.

**Test.** `tests/faults/mount/an_unlocked_write_outlasts_another_mounts_move_by_link_and_unlink.py`, and `tests/test_mount_serial.py`.
