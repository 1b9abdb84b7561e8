# Appends to a rotated log succeeded for good and were all void

**Found by** an independent test of the Python module.

**How it showed.** Two sites started one log, and one renamed it before the other's first line arrived. That line stayed at the old path, and the first site's open file took it for its own. In a mount, later writes landed in it.

**Cause.** The client took any file that began earlier for the same one. The index also asks whether a rename took the writer's beginning, which the client could not see.

**Fix.** A file's lineage now carries the highest key that a rename took after the file began, and `Lineage::continues` refuses what lies at or below it. The index keeps its exact rule, because stored records must keep their meaning. So the client can err only towards `ESTALE`, for a third creator of the same log. The writes are kept in [late files](../../late-files.md).

**Test.** `tests/faults/renames/append_to_a_rotated_log_is_kept_or_refused.py` with its variants, and `a_file_that_a_rename_left_behind_does_not_continue_the_one_that_it_took` in the index.
