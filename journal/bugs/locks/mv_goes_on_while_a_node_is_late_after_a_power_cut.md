# `mv` fails while one node is late after a power cut

**Found by.** An independent test of the fixes for locks.

**How it showed.** Two nodes of three came back. `mv a b` waited in a mount until its time-out, though a plain `rename` worked. The mount's log named no node.

**Cause.** `mv` first tries `RENAME_NOREPLACE`, which is an exclusive creation and so waits for the absent node.

**Fix.** None exists that keeps exclusive creation. Say that A and B are back, and C is absent. In one history nobody made `b`. In another, a
creator was told that it had made `b`, on the disks of A and C, and A has come back with a copy of its disk from just before that. A and B have the same
disks in both, so they answer alike, and in the second a success would make two creators and replace the first one's file. Storing votes
does not help, since A's go with its disk. Only a creation that waits for all three disks would, and that fails whenever one node is down.

Two answers would get `mv` going, and both are false. After `EINVAL` it looks and then renames, also with `-n`, and so can replace that file. After `EEXIST`, `mv -n` skips a move
that it should make.

The failure now names the node. A session forgot a node's reason whenever another call succeeded, and a mount never logged it. Each call now keeps its own, and a
panel without a majority lists who has not voted.

**Test.** The case of this name, which is expected to fail. `a_mount_names_the_node_that_mv_waits_for`, and `a_creation_that_waits_for_an_absent_node_names_it` in the simulation, pass.
