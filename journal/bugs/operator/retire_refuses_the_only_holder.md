# `retire` dropped the only holder of flushed data

**Found by** an independent test of the operator's commands.

**How it showed.** The other site had come back empty, and the files were gone.

**Cause.** The unflushed bytes went by a cut that the other site had once had.

**Fix.** See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/retire_refuses_the_only_holder.py`.
