# A write that could never show was acknowledged

**Found by** an independent test of lost disks.

**How it showed.** A session outlived the restore of its site, which took one of its writes. Its next put was acknowledged and never showed.

**Cause.** A new log depends on the session's last position, and only reads were checked against what the disks have.

**Fix.** A node holds a write back if it depends on a part of the site's own lanes that all nodes have been heard to lack. It goes on if another site brings that back, and otherwise the session ends. Such a session cannot write in a partition. The first attempt let open-ended holdings count as copies, and missed the case for 10 s after a restore. Nodes that are unheard are [a case of their own](../refusals/a_write_that_can_never_show_is_refused_while_a_node_is_unheard.md).

**Test.** `tests/faults/copies/a_write_acknowledged_after_a_restore_gets_published.py`.
