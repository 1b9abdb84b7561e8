# `: > a` leaves the old bytes under a name that is being linked

**Found by** an independent test of the mount.

**How it showed.** The names differed in 139 of 232 rounds.

**Cause.** The link read the file before the rewrite, and a `close` with no write looks for no new names.

**Fix.** The change [claims its name and the file's links](../../changes-by-path.md) before it looks. That page has the cost.

**Test.** `tests/faults/mount/emptying_a_file_reaches_a_name_that_is_being_linked.py`, and `tests/test_mount_serial.py`.
