# An `open` that meets the removal of a hard link's name drops its writes

**Found by** an independent test of the mount.

**How it showed.** 5 of 7 appends that succeeded were in no file.

**Cause.** The removal came between the look-up and the `open`, and made the inode a scratch file.

**Fix.** Before a removal, an open inode [takes the other names](../../changes-by-path.md) that the record lists. One that cannot becomes stale, and not a scratch file.

**Test.** `tests/faults/mount/an_open_that_meets_the_removal_of_a_hard_links_name_writes_to_the_other.py`, and `tests/test_mount_serial.py`.
