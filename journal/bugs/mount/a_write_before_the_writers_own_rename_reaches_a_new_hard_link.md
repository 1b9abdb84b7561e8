# A write before the writer's own rename misses a new hard link

**Found by** an independent test of the mount.

**How it showed.** The other name lacked a synced write in 86 of 86 rounds.

**Cause.** The rename counted the writes as carried to all names, so `fsync` looked for none.

**Fix.** It does so only if the record that it moved [lists no other name](../../changes-by-path.md).

**Test.** `tests/faults/mount/a_write_before_the_writers_own_rename_reaches_a_new_hard_link.py`, and `tests/test_mount_serial.py`.
