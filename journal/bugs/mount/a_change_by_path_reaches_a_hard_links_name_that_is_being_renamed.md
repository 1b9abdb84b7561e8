# `truncate` and `chmod` miss a hard link's name that is being renamed

**Found by** an independent test of the mount.

**How it showed.** The names differed after 54 of 78 truncations.

**Cause.** The change went to the other name's old path.

**Fix.** The change [claims its name and the file's links](../../changes-by-path.md) before it looks. That page has the cost.

**Test.** `tests/faults/mount/a_change_by_path_reaches_a_hard_links_name_that_is_being_renamed.py`, and `tests/test_mount_serial.py`.
