# A stale directory gave new machines the numbers of live ones

**Found by** an independent test of the operator's commands.

**How it showed.** The site dropped two live nodes, and a published file became unreadable.

**Cause.** The higher version won, in which the two seemed to have moved.

**Fix.** See [witnesses](../../witnesses.md#topologies).

**Test.** `tests/faults/operator/a_stale_directory_reuses_no_node_number.py`.
