# Synced writes go to a scratch file once one name of a hard link is removed

**Found by** an independent test of the mount.

**How it showed.** `write`, `fsync` and `close` succeeded, and the other name lacked the bytes.

**Cause.** The mount took the only name that its inode knew for the file's last.

**Fix.** Before a removal, an open inode [takes the other names](../../changes-by-path.md) that the record lists. One that cannot becomes stale, and not a scratch file.

**Test.** `tests/faults/mount/an_open_file_whose_name_is_removed_still_writes_to_its_hard_link.py`, and `tests/test_mount_serial.py`.
