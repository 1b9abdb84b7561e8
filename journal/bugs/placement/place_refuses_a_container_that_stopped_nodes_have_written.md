# `place` accepts a written container, and its published file then does not exist

**Found by.** An independent test of the operator's tools.

**How it showed.** Brisk was behind a gateway, and a firewall rejected the operator's connections to its inner addresses. While the gateway was down, Brisk published a container's
first file. It then lost power, and at first only the gateway started. `plait admin place` succeeded. With all nodes running, Brisk said that the file did not exist.
Only `plait lost` there had it, and blamed an old disk. The manual says that `place` refuses a container that has been written, and that every later session sees a published write.
It takes two faults at such a site. 3 of 3 runs failed, and 0 of 2 without the firewall.

**Cause.** By reading: for a site at which it has no session, `place` goes by `check_arrived` in `crates/cli/src/commands/admin/place.rs`. That looks only at the cuts and the own lanes
of the nodes that answer, and never at `Inventory::hiding`. `check_heard` passes any node whose address refuses the connection, which this firewall does for running nodes too.

**Fix.** A site at which the command has no session must also have no silent node that may hide a write. A site in reach is asked the same by its session.

**Cost.** None.

**Test.** `tests/faults/placement/place_refuses_a_container_that_stopped_nodes_have_written.py`.
