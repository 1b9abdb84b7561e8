# A forked child flushed a marker whose cause was lost

**Found by** an independent test of lost disks.

**How it showed.** The parent's flush failed after a declared loss, and the child's succeeded.

**Cause.** The child counted losses from its own welcome.

**Fix.** The count is part of the past that a child inherits. [That entry](a_session_is_told_when_its_write_is_declared_lost.md) has the rest.

**Test.** `tests/faults/copies/a_forked_childs_flush_fails_for_a_lost_write.py`.
