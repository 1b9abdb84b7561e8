# A torn write that was never acknowledged needed an operator

**Found by** an independent test of power cuts.

**How it showed.** After a power cut, 1 MB was listed as missing and nothing was freed any more.

**Cause.** Whatever two machines held beyond a gap counted as sealed, but both sync several batches at once.

**Fix.** See [witnesses](../../witnesses.md#a-batch-says-how-far-its-lane-was-sealed).

**Test.** `tests/faults/stalls/a_torn_unacknowledged_write_needs_no_operator.py`.
