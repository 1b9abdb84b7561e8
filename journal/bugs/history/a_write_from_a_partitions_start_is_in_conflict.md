# Conflicts with the first writes of a partition were missed

**Found by.** An independent test of history.

**How it showed.** 7 of 41 replaced files were not listed after 70 s.

**Cause.** Records stored their lags rounded down.

**Fix.** They store them exactly. See [conflicts](../../history.md#conflicts).

**Cost.** About 15 bytes more a record at three sites.

**Test.** tests/faults/history/a_write_from_a_partitions_start_is_in_conflict.py
