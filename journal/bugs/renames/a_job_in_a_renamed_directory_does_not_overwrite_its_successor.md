# A job in a renamed directory wrote into its successor

**Found by** an independent test of the mount.

**How it showed.** Another mount ran `mv run run.old; mkdir run`. The old job's `echo > result` then replaced the new job's file.

**Cause.** A directory's inode stood for whatever directory had its path.

**Fix.** When a directory's beginning changes, the mount asks the index whether it was renamed or removed since. If so, programs inside get `ESTALE`. The beginning alone would not do, because two sites that both run `mkdir -p` mean one directory.
An implicit directory has no beginning, so a rename now leaves a record for each, and the mount asks about one whenever its cache cannot answer. That costs a round trip.
The kernel kept a directory's name for a minute, which would have led `mkdir` by the full path into the old inode too. It now keeps no name, so each component of a path reaches the mount, and in a busy container the site.

**Test.** `tests/faults/renames/a_job_in_a_renamed_directory_does_not_overwrite_its_successor.py`, and `tests/test_late_files.py` for implicit, nested and removed directories.
