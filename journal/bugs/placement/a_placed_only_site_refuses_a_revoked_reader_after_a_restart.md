# A small site served a revoked user just after its start

**Found by.** An independent test of placed containers.

**How it showed.** With every link up, she read the file after 7 of 16 restarts.

**Cause.** Sessions waited until the main node had caught up. At a small site that needs no other site.

**Fix.** They wait until the main node has handed the zone a policy with the other sites' revocations. [The design](../../one-gate-for-catching-up.md).

**Cost.** Up to 3 s for the first sessions after a start.

**Test.** `tests/faults/placement/a_placed_only_site_refuses_a_revoked_reader_after_a_restart.py`.
