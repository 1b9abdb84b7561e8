# Many snapshots in one container slow the whole site

**Found by** an independent test of limits.

**How it showed.** With 10,000 snapshots older than the retention window, calls in another container took 1 to 3 s. With 30,000, some timed out. It lasted after the writer had gone, and after all nodes had restarted.

**Cause.** Whenever the floor is revised, `Reviser::advance` and `Retained::has` compare the snapshots' cuts pair by pair while holding the node's lock. Nothing limits their number.

**Fix.** `KeptSet` finds a cut by a hash of its lanes, so a revision takes time in proportion to the snapshots. With 30,080 of them, the other container's slowest call took 0.10 s.

**Test.** `tests/faults/access/many_snapshots_stall_no_other_container.py`.
