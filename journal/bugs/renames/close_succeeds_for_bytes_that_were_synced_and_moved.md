# `close` failed for bytes that a rename had moved whole

**Found by** a review of the documented limits.

**How it showed.** After `fsync` and another mount's rename, `close` gave `ESTALE` and `plait run` failed, although nothing was lost.

**Cause.** The mount took any loss of the name for a void write.

**Fix.** It asks the index whether the rename took the file's last write, and succeeds if so. That costs a look-up, and only when the name has gone. Forgetting the writes at `fsync` would have been simpler, but would hide one that another site has made void since.

**Test.** `tests/faults/renames/close_succeeds_for_bytes_that_were_synced_and_moved.py`, and `tests/test_late_files.py` for a write that was never synced.
