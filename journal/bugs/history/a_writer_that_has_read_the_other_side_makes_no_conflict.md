# After the cutter's pause, every file that was read and replaced was a conflict

**Found by.** The simulation, and then a test with paused nodes.

**How it showed.** Over 2,200 of 2,400 files were listed.

**Cause.** Nodes took the seen times of a resumed cutter, which were old.

**Fix.** Those times are only joined. See [conflicts](../../history.md#conflicts).

**Cost.** None.

**Test.** tests/faults/history/a_writer_that_has_read_the_other_side_makes_no_conflict.py
