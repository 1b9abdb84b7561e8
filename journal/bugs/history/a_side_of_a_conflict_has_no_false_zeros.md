# A side had zeros for the bytes that history had pruned

**Found by.** An independent test of history.

**How it showed.** `--side` gave 20 zeros and the write, with no error.

**Cause.** It left out the other side's put, under which the first version was already pruned.

**Fix.** Leaving out such a record fails as expired.

**Cost.** None.

**Test.** tests/faults/history/a_side_of_a_conflict_has_no_false_zeros.py
