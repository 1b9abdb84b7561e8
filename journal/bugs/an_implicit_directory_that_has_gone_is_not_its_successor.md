# An implicit directory is taken for its successor

**Found by** a review of the fix for renamed directories.

**How it showed.** A session deleted the last file of an implicit directory and put a new one. A program that was still in the old directory
overwrote it.

**Cause.** Such a directory has no beginning, and its going leaves no record [for the mount to ask
about](a_job_in_a_renamed_directory_does_not_overwrite_its_successor.md).

**Fix.** [A recursive delete](a_removed_directory_is_not_the_one_that_a_put_makes.md) now ends it. None for one that is emptied file by file, where a
local directory would stay the same one too. To call it new once all its files are would fail programs in a spool that was never empty. To have
each delete look whether it took the last file would ask every shard, and still miss two deletes side by side.

**Test.** `test_an_implicit_directory_that_has_gone_is_not_its_successor` in `tests/test_known_issues.py`, expected to fail.
