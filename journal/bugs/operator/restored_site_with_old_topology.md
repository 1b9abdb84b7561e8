# A restored site with an old topology denied flushed files

**Found by.** An independent test of restores.

**How it showed.** Cut off, and with a topology from before the second site, it served its old files after 3 s.

**Cause.** A node noticed that its disk was a copy, but waited only in a cluster with placements, and never while alone.

**Fix.** Every such site waits. [The design](../../one-gate-for-catching-up.md). A snapshot of a volume still leaves no sign.

**Cost.** A lone site needs `vouch` after a restore.

**Test.** `tests/faults/operator/restored_site_with_old_topology.py`.
