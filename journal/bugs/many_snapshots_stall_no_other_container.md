# Many snapshots in one container slow the whole site

**Found by** an independent test of limits.

**How it showed.** With 10,000 snapshots older than the retention window, calls in another container took 1 to 3 s. With 30,000, some timed out. It lasted after the writer had gone, and after all nodes had restarted.

**Cause.** Whenever the floor is revised, `Reviser::advance` and `Retained::has` compare the snapshots' cuts pair by pair while holding the node's lock. Nothing limits their number.

**Fix.** None yet. Left to try: avoid comparing all pairs, or refuse snapshots past a limit.

**Test.** `tests/faults/access/many_snapshots_stall_no_other_container.py`, which is expected to fail.
