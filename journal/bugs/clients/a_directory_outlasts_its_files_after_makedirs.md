# A directory vanished after `makedirs`

**Found by.** An independent test of whole workflows.

**How it showed.** The directory went with its last file. Two files that were then moved into it took its name in turn.

**Cause.** `makedirs` stored nothing for parents, or for a directory that existed through its files.

**Fix.** `makedirs` stores the directory and all above it. fsspec's `rm`, `rmdir` and `mv` store a directory that they may empty, as a mount does.

**Cost.** One more look in each of those calls, and a write for a directory without a record.

**Test.** `tests/faults/clients/a_directory_outlasts_its_files_after_makedirs.py`.
