# A restored site served cleared history

**Found by.** An independent test of the operator's tools.

**How it showed.** Its first read of the past gave a version that `clear-history` had removed.

**Cause.** The answer that ends the wait had only the revocations. And reads went by the reach in the backup's pledge until the next revision.

**Fix.** The answer has the whole policy, and reads of the past go by its clearings too. [The design](../../one-gate-for-catching-up.md).

**Cost.** None.

**Test.** `tests/faults/operator/cleared_history_stays_gone_after_a_restore.py`.
