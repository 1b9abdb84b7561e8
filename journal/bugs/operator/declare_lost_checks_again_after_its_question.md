# `declare-lost` gave up what had come back during its question

**Found by** an independent test of the operator's commands.

**How it showed.** Fifty files with two sound copies vanished.

**Cause.** It acted on a status from before the question.

**Fix.** See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/declare_lost_checks_again_after_its_question.py`.
