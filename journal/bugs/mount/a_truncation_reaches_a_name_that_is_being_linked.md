# `truncate` and `chmod` miss a name that is being linked

**Found by** an independent test of the mount.

**How it showed.** The names differed after 134 of 292 truncations.

**Cause.** The change went to the names from before the link, and the link copied the state from before the change.

**Fix.** The change [claims its name and the file's links](../../changes-by-path.md) before it looks. That page has the cost.

**Test.** `tests/faults/mount/a_truncation_reaches_a_name_that_is_being_linked.py`, and `tests/test_mount_serial.py`.
