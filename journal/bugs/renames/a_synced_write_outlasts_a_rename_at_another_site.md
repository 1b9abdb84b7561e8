# A rename at another site voided a synced write

**Found by** a review of the documented limits.

**How it showed.** In a partition one site renamed a log, and a job at the other appended to it and exited 0. After the heal the line was in no file.

**Cause.** The index voided every write through an open file whose beginning a rename had taken.

**Fix.** See [late files](../../late-files.md). The line is in one from the first cut that has both the write and the rename.

**Test.** `tests/faults/renames/a_synced_write_outlasts_a_rename_at_another_site.py`, the simulator's oracle, and `tests/test_late_files.py`.
