# Two moves by `link` and `unlink` part a hard link

**Found by** an independent test of the mount.

**How it showed.** An append to one new name missed the other, in 3 of 64 rounds.

**Cause.** The two new names did not list each other, and both removals missed that.

**Fix.** Links and renames [claim the file's links](../../changes-by-path.md) before they read its list. That page has the cost.

**Test.** `tests/faults/mount/hard_links_stay_one_file_when_two_mounts_move_them_by_link_and_unlink.py`, and `tests/test_mount_serial.py`.
