# A restarted node could count as "just started" for good

**Found by.** the case `a_node_restored_by_rsync_keeps_its_copies`, in a run of all tests.

**How it showed.** At a site of two nodes, `plait health --strict` never passed again after the one that was not the cutter had
restarted.

**Cause.** A [roundup](../../witnesses.md) ended only the doubts of the nodes that had answered it. The cutter's own answer was
enough there, and always came first.

**Fix.** A roundup ends the doubts that the directory listed before it began. Its cut has every write that was acknowledged
until then, whoever answered.

**Test.** `test_a_restarted_node_of_two_stops_counting_as_just_started`.
