# One hung disk stopped all freeing

**Found by.** An independent test of stalls.

**How it showed.** Nothing was freed for 45 windows, and the status named no cause.

**Cause.** A lane stays with its author while that is up, so nobody sealed the last batch, for which the floor waited.

**Fix.** [The node stands still](../views/health_sees_a_hung_disk.md), and so counts as silent.

**Test.** `tests/faults/stalls/a_hung_disk_does_not_stop_freeing.py`.
