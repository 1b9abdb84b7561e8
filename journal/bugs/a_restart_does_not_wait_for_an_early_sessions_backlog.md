# One early write makes a restarted site wait for a whole backlog

**Found by** an independent test of restarts.

**How it showed.** An early session made a small write during a backlog, and the site restarted with its disks and links intact. It gave no views, in any container, until the backlog had arrived 200 s later.

**Cause.** `CatchUp::told` makes the site reach everything of its own lanes that the other site shows. That includes the early write, which is held back here behind the backlog.

**Fix.** None yet. Left to try: wait only for what the site had published or flushed.

**Test.** `tests/faults/stalls/a_restart_does_not_wait_for_an_early_sessions_backlog.py`, which is expected to fail.
