# `health --strict` passed though the next stop ended all writes

**Found by.** An independent test of views.

**How it showed.** With one of three nodes drained, the site was healthy. After the next node stopped, writes failed.

**Cause.** The check did not count the machines that take new data.

**Fix.** A draining node is a warning while fewer than three machines can take writes.

**Test.** `tests/faults/views/strict_health_with_a_drained_node.py`.
