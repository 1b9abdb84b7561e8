# A restored node and one that lagged denied a published file

**Found by** reading, and then shown on real nodes.

**How it showed.** Two nodes of three published a file. One died, and the other was restored from a backup. It and the third node said that the file does not exist.

**Cause.** Any disk with data counted towards the majority that must have each published cut, even one that the node knew to be a copy.

**Fix.** Beside disks that are no copies, a copy counts for nothing until its node has caught up, like an empty disk.

**Cost.** At three nodes, a restore beside a dead node stops new views until that node returns or an operator vouches.

**Later.** A snapshot of a volume, and a copy whose node restarted once more, [count for nothing either](a_rolled_back_node_passed_for_a_restarted_one.md). A site whose running nodes are all copies still goes by their majority.

**Test.** `test_a_restored_node_and_one_that_lagged_deny_no_file_of_a_dead_one`.
