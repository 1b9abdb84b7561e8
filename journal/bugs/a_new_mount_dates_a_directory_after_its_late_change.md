# A new mount hides a directory's late change from `make`

**Found by** a review of directory times.

**How it showed.** A file from another site arrived after a target was built from its directory. In a mount that started later, the
directory was older than the target.

**Cause.** No record has its time of arrival, so only a mount that sees the change arrive can date it.

**Fix.** None yet. [Directory times](../directory-times.md#changes-that-arrive-late) has the designs that were turned down.

**Test.** `test_a_new_mount_dates_a_directory_after_its_late_change` in `tests/test_known_issues.py`, expected to fail.
