# A session's own next log let a rename without bytes replace a flushed file

**Found by.** `tests/test_old_disks.py`, which failed in 10 of 16 runs once a rename at a site without a majority made its session
change nodes.

**How it showed.** An old disk brought back a rename whose bytes were freed, and a put of the same session at another node. Both
showed, and the rename's target could not be read. Less often, the status listed bytes as freed that `declare-lost` then found.

**Cause.** A late record is taken without its bytes if another log depends on it, since a reader must have seen it published. A
session's next log depends on its last too, and proves no such thing. And bytes counted as nowhere while a node that had them had
yet to sweep.

**Fix.** A need carries 16 bits of its session's id, and only another session's dependency counts. Two sessions that share those
bits make the log wait for an operator, which is the safe side. Dropping the exception altogether was tried first, and kept a
reader's write hidden that the simulator expects to show. Bytes are listed only once every node that is up has checked its copies.

**Test.** `test_a_write_behind_such_a_copy_shows_once_the_freed_bytes_are_declared_lost` in that file, which then passed 21 of
21 runs.
