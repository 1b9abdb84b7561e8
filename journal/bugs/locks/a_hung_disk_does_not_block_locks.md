# One hung disk blocks a site's locks

**Found by** an independent test of locks.

**How it showed.** One disk of seven hung during a write. At the first use of locks since the nodes started, `flock`, `mkdir` and `create` each failed after 30 s. A holder's death also set it off. One run stalled for 150 s.

**Cause.** The voters wait for a batch that the partner has, but that its author cannot seal. The roundup's `receive` heeds the author's `sealed` only when given a container, and the lock voter gives none.

**Fix.** The voters' roundups end at each author's seal. They need no more, since a write that a panel has let through keeps its lock until
it is sealed. Only a holder that dies with a write at the hung node itself [still blocks its lock](a_lock_is_freed_while_its_holder_and_its_node_are_silent.md).

**Test.** `tests/faults/locks/a_hung_disk_does_not_block_locks.py`, and its variant `holder`.
