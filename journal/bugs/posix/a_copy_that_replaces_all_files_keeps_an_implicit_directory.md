# `cp -r --delete` ended a directory that its source had

**Found by.** A review of the fixes for the mount.

**How it showed.** After a copy that replaced all files of an implicit directory, programs inside it got `ESTALE`.

**Cause.** The copy deletes first, and such a directory [ends with its last file](an_implicit_directory_that_has_gone_is_not_its_successor.md).
A mount also counted a directory's own record only from its last put.

**Fix.** The copy first gives a record to each directory that it would empty and that its source has, and so holds the paths that it
will delete in memory. A mount counts all the time in which the directory had a record.

**Test.** The test of this name in `tests/test_late_files.py`.
