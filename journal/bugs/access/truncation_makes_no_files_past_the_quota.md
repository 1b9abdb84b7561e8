# Truncation made any number of files past a quota

**Found by** an independent test of access and quotas.

**How it showed.** `truncate(path, 0)` of missing paths made 1,010 files under a quota of 10.

**Cause.** The node let every truncation to zero pass, though one by path creates a missing file.

**Fix.** It counts as an append does: it is refused once there are too many files. The client then looks, and empties a file that
exists by a change that cannot create one. That costs two more round trips, only past the quota.

**Test.** `tests/faults/access/truncation_makes_no_files_past_the_quota.py`, and `tests/test_refusals.py`.
