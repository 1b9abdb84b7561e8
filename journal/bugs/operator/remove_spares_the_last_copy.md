# `remove` dropped both holders of acknowledged writes

**Found by** an independent test of the operator's commands.

**How it showed.** Two machines that had been cut off together were drained and removed without `--force`, or a question.

**Cause.** It needed only that nothing was listed as missing, which knows nothing of unpublished writes.

**Fix.** It asks first, and refuses a node that may hide a write. See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/remove_spares_the_last_copy.py`.
