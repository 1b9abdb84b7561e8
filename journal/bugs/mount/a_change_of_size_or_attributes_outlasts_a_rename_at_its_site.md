# `truncate` and `chmod` vanish beside a rename

**Found by** an independent test of the mount.

**How it showed.** Both calls succeeded in two mounts, and the new name had the old size, mode, time or attributes.

**Cause.** A change by path claimed nothing, so it could follow the rename's read.

**Fix.** The change [claims its name and the file's links](../../changes-by-path.md) before it looks. That page has the cost.

**Test.** `tests/faults/mount/a_change_of_size_or_attributes_outlasts_a_rename_at_its_site.py`, and `tests/test_mount_serial.py`.

The fix first left out mounts with `--no-close-to-open`, where 10 of 33 changes then vanished. They now claim too, at the same cost. The variant `option` tests that.
