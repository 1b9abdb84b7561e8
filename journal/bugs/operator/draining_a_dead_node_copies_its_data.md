# The drain of a dead node copied nothing

**Found by** an independent test of the operator's commands.

**How it showed.** After a change of cutter it waited for all of `repair_after`.

**Cause.** A cutter ordered no repair until every node had reported.

**Fix.** It does not wait for a draining node, whose copies do not count.

**Test.** `tests/faults/operator/draining_a_dead_node_copies_its_data.py`.
