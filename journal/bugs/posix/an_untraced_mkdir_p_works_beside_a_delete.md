# `mkdir -p` can fail beside a delete if the mount cannot trace it

**Found by.** A review of the fix for traced programs.

**How it showed.** With a mount in a PID namespace of its own, an implicit directory for which `mkdir` had just given `EEXIST`
went with its last file.

**Cause.** The kernel gives that `EEXIST` by itself, after a plain look-up. [The fix](mkdir_p_works_beside_a_delete.md) reads the
call from `/proc`.

**Fix.** A directory that a program has found through the mount stays until it or a directory above it is renamed or removed. The
mount writes nothing for that, and no longer reads `mkdir`'s call. Making it explicit at every look-up would have turned each reader into a writer.
Recursive deletes, `cp --delete` and moves between containers leave a record for each directory. The site forgets such a record after the
retention window, so the mount checks within the window, and falls back on proof that the directory was never empty if it could not.

**Test.** The test of this name, and `test_a_directory_that_a_program_has_found_stays_until_it_is_renamed_or_removed`, in `tests/test_mount_calls.py`.
