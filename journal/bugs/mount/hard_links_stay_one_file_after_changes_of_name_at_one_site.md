# A rename just after another mount's link parts a hard link

**Found by** an independent test of the mount.

**How it showed.** An append to one name missed the other, in 5 of 146 rounds.

**Cause.** The link told only its own two names' voters, so the rename of a third could read an old list.

**Fix.** Links and renames [claim the file's links](../../changes-by-path.md) before they read its list. That page has the cost.

**Test.** `tests/faults/mount/hard_links_stay_one_file_after_changes_of_name_at_one_site.py`, and `tests/test_mount_serial.py`.
