# `plait lost` took one node's word that there were no old copies

**Found by.** An independent test of placed containers.

**How it showed.** After the site got one more machine, about a quarter of the runs listed nothing and exited 0.

**Cause.** A node without the directory said that the container was elsewhere, and the client took that for the site's answer.

**Fix.** The topology says which old copies to open, and a node without them sends the session on. [The design](../../last-copies.md).

**Cost.** One more session for each `plait lost` of a placed container.

**Test.** `tests/faults/placement/lost_finds_old_copies_through_any_node.py`.
