# A new node carried out a retirement that had been declined

**Found by** an independent test of the operator's commands.

**How it showed.** The start of a grown node retired a site with a backlog.

**Cause.** Its file had the declined edit, and its introduction was taken whole.

**Fix.** See [witnesses](../../witnesses.md#topologies).

**Test.** `tests/faults/operator/grow_does_not_carry_out_a_declined_retirement.py`.
