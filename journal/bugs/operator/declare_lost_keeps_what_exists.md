# `declare-lost` gave up what other sites held

**Found by** an independent test of the operator's commands.

**How it showed.** A site that was cut off listed its backlog as missing, and 177 flushed files vanished at the others.

**Cause.** It took the union of all sites' lists.

**Fix.** See [witnesses](../../witnesses.md#inventories). The simulated operator goes by the same answers, and no longer looks at the disks.

**Test.** `tests/faults/operator/declare_lost_keeps_what_exists.py`.
