# A directory hides a file with its path

**Found by.** A review of the manual, which states it as a limit.

**How it showed.** A mount shows no file `a` while there are files below `a/`.

**Cause.** Writers that do not see each other can make both, and a POSIX name has one kind.

**Fix.** The file is listed under an alias, `a%file`, which takes a number if the container has that name. The state itself cannot be
prevented, since two sites that are cut off must both accept their writes. An alias was first rejected, because a listing then differs from
every other interface's. But a copy of the mount then silently lacked a file, which is worse. The alias can only be read: to
remove the file is a delete at the directory's path, which mounts would take for the directory's removal.

**Test.** `test_a_file_that_has_a_directorys_path_shows` and the one after it, in `tests/test_mount_calls.py`.
