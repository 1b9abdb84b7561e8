# One full disk blocks a site's locks

**Found by** an independent test of locks.

**How it showed.** Another program filled one disk of seven during writes. At the first use of locks since the nodes started, `flock`, `mkdir` and `create` took up to 23 s, or failed after 30 s. Plain writes and `plait health` were unaffected.

**Cause.** As with [a hung disk](a_hung_disk_does_not_block_locks.md), the voters wait for a batch that only the partner has. Here its author has no room for it.

**Fix.** None yet. The stall ends by chance, so this case can pass with the bug present. Check a fix against the hung disk too.

**Test.** `tests/faults/locks/one_full_disk_does_not_block_locks.py`, which is expected to fail.
