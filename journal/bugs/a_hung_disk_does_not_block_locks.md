# One hung disk blocks a site's locks

**Found by** an independent test of locks.

**How it showed.** One disk of seven hung during a write. At the first use of locks since the nodes started, `flock`, `mkdir` and `create` each failed after 30 s. A holder's death also set it off. One run stalled for 150 s.

**Cause.** The voters wait for a batch that the partner has, but that its author cannot seal. The roundup's `receive` heeds the author's `sealed` only when given a container, and the lock voter gives none.

**Fix.** The voters' start is mended with [the full disk's](one_full_disk_does_not_block_mounts.md). None yet for a holder that dies
with a write at the hung node.

**Test.** `tests/faults/locks/a_hung_disk_does_not_block_locks.py`, whose variant `holder` can still fail.
