# A write that cannot show is acknowledged while a node is unheard

**Found by** a review of the fix for sessions that outlive a restore.

**How it showed.** A restore took one of a session's writes. With one node of the site down, its next put was acknowledged, and stayed
hidden after that node returned.

**Cause.** A node [holds such a write back](a_write_acknowledged_after_a_restore_gets_published.md) only once all nodes have been heard to
lack what it depends on.

**Fix.** None yet. Waiting for the silent node would stop writes that any two machines must be able to take.

**Test.** `a_write_that_can_never_show_is_refused_while_a_node_is_unheard` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
