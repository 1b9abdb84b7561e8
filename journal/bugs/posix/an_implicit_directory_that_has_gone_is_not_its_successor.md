# An implicit directory was taken for its successor

**Found by.** A review of the fix for renamed directories.

**How it showed.** A session deleted the last file of an implicit directory and put a new one. A program that was still in the old
directory overwrote it. So it did after a recursive delete at another site that arrived after later writes.

**Cause.** Such a directory has no beginning, and its going leaves no record [for the mount to ask
about](../renames/a_job_in_a_renamed_directory_does_not_overwrite_its_successor.md). The question also passed over records below the highest
key that the mount had seen.

**Fix.** The mount notes a *tenant*: something that is in the directory when it is found. While that stays, so does the directory.
Once it has gone, the mount takes another, and asks the index whether the lives of the names below overlap from the one to the
other (`crates/index/src/query/tenure.rs`). So a spool that was never empty stays itself, however often its files change. The
costs are a short listing when an implicit directory is first found, a second look-up beside each check of one, and a pass over
its keys when all its first files are new. A program that waits in an implicit directory gets `ESTALE` once that has been empty,
also if one session deletes its only file and puts it again. To call a directory new once all its files are would have failed the
spool. To have each delete look whether it took the last file would miss two deletes side by side.

**Test.** The test of this name and the two after it in `tests/test_late_files.py`.
