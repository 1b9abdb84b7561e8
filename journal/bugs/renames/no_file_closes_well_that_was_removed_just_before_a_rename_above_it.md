# `close` succeeded for a file that was removed during a rename above it

**Found by.** A review of the fix for renames above open files.

**How it showed.** A session removed open files while their mount renamed the directory. Some were in neither place, and their
`close` succeeded.

**Cause.** The mount [checks open files before the rename](a_rename_above_an_open_file_hides_no_void_write.md), which then reads a
later view. An inode that had gone in between followed the rename, and counted as saved by it.

**Fix.** Only the inodes of files that the rename has moved follow it. The others have lost their names.

**Test.** The test of this name in `tests/test_late_files.py`.
