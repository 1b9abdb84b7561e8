# A conflict left the list when its file was renamed

**Found by.** An independent test of history.

**How it showed.** That took an `rm -f` before the winner's write.

**Cause.** That removal counted as removing the write which came after it.

**Fix.** A removal counts only for the writes below it.

**Cost.** None.

**Test.** tests/faults/history/a_conflict_stays_listed_when_its_file_is_moved_on.py
