# A lane was never shipped while its author's reads hung

**Found by.** An independent test of stalls.

**How it showed.** A flush failed after 90 s, though the lane's other copy was sound.

**Cause.** The author kept answering that the stream was alive.

**Fix.** [The node stands still](../views/health_sees_a_hung_disk.md), and so counts as silent.

**Test.** `tests/faults/stalls/a_hung_disk_does_not_stop_shipping.py`.
