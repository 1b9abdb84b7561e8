# `retire` lost what was written during its question

**Found by** an independent test of the operator's commands.

**How it showed.** About 360 published files were gone.

**Cause.** It read the unflushed bytes before the question, and the site went on acknowledging.

**Fix.** See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/retire_checks_again_after_its_question.py`.
