# Hard links were one file only in the mount that made them

**Found by.** A review of the manual, which states it as a limit.

**How it showed.** A write through one name, from anywhere else, leaves the other as it was. A change of mode or mtime from there
gives the file's writers `ESTALE`.

**Cause.** The site stores a link as a copy, since each path belongs to a shard of its own.

**Fix.** Each name lists the others, and a mount sends its change to all of them or refuses it. [The design](../../hard-links.md) says what is left.

**Test.** `test_a_hard_link_is_one_file_in_another_mount` in `tests/test_mount_calls.py`, and `tests/test_mount_links.py`.
