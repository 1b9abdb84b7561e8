# A reader of a hard link gets old bytes once its name is removed

**Found by** an independent test of the mount.

**How it showed.** The descriptor never showed an append to the other name.

**Cause.** Only an `open` for writing gave an inode its other names.

**Fix.** Before a removal, an open inode [takes the other names](../../changes-by-path.md) that the record lists. One that cannot becomes stale, and not a scratch file.

**Test.** `tests/faults/mount/a_reader_follows_a_hard_link_after_its_mount_removed_one_name.py`, and `tests/test_mount_serial.py`.
