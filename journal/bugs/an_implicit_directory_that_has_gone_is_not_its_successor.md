# An implicit directory is taken for its successor

**Found by** a review of the fix for renamed directories.

**How it showed.** A session deleted the last file of an implicit directory and put a new one. A program that was still in the old directory
overwrote it.

**Cause.** Such a directory has no beginning, and its going leaves no record [for the mount to ask
about](a_job_in_a_renamed_directory_does_not_overwrite_its_successor.md).

**Fix.** None yet.

**Test.** `test_an_implicit_directory_that_has_gone_is_not_its_successor` in `tests/test_known_issues.py`, expected to fail.
