# A node's restart cut a stopped job's lease short

**Found by.** An independent test of stalls.

**How it showed.** A job that was stopped for 50 s during a rolling restart lost its view, though leases last 60 s.

**Cause.** A node that had started gave leases a quarter of a term to come back.

**Fix.** It gives them a whole term. Cost: each start holds freeing back for 60 s, not 15.

**Test.** `tests/faults/stalls/a_stopped_jobs_view_outlasts_a_node_restart.py`.
