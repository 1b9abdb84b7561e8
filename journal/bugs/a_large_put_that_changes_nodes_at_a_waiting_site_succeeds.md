# A large put that changes nodes at a waiting site fails

**Found by** a review of the wait after a restart.

**How it showed.** A site restarted while it was cut off. A put over 256 KiB lost its node after staging its blocks, and failed as
unavailable.

**Cause.** Its commit names blocks of another node's lane. A waiting node cannot know the bar, so taking it could acknowledge bytes that are
freed.

**Fix.** None yet.

**Test.** `a_large_put_that_changes_nodes_at_a_waiting_site_succeeds` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
