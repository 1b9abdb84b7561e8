# An early session's write was listed as a conflict with what it had read

**Found by.** An independent test of the core.

**How it showed.** That took a restart of the session's node between the read and the write.

**Cause.** Only the old log knew that the session had read early.

**Fix.** A record says nothing of what its site had seen while its log follows anything that the site may not show, the session's earlier log included.

**Cost.** None.

**Test.** tests/faults/history/k42_a_write_that_had_seen_the_other_is_no_conflict.py
