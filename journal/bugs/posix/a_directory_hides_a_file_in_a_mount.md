# A directory hides a file with its path

**Found by.** A review of the manual, which states it as a limit.

**How it showed.** A mount shows no file `a` while there are files below `a/`.

**Cause.** Writers that do not see each other can make both, and a POSIX name has one kind.

**Fix.** None shows the container as it is. Two sites that are cut off must both accept their writes, so the state cannot be
prevented. The kernel's look-up of `a` gives one inode, and does not say whether a path goes on, so one of the two must lack its
name. Any other name is a valid path that the container does not have and may get, so a listing would differ from every other
interface's, and a copy of it would have a file that nobody wrote. Such an alias was not built. To fail the parent's listing would
also stop `rm -r`, by which the file comes back.

**Test.** `test_a_file_that_has_a_directorys_path_shows` in `tests/test_mount_calls.py`, expected to fail.
