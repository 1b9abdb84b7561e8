# Writes after a failed commit were never saved

**Found by** an independent test of the Python package.

**How it showed.** With fsspec before 2026.9, all later writes returned success and were held back for good.

**Cause.** Those releases stay in the transaction if a commit raises.

**Fix.** Plait ends the transaction itself, before it commits, also for `simplecache::`.

**Test.** The case of this name, and `test_writes_after_a_failed_commit_are_saved`.
