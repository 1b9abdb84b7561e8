# Two threads' snapshots became one

**Found by.** An independent test of views.

**How it showed.** Two threads of one session made one name at once. Both succeeded, and one snapshot was listed.

**Cause.** The record was named after the session's last order key, which both had read.

**Fix.** Each call takes a time of its own for that.

**Test.** `tests/faults/views/two_threads_that_create_one_snapshot_keep_both.py`.
