# One early write made a restarted site wait for a whole backlog

**Found by** an independent test of restarts.

**How it showed.** An early session made a small write during a backlog, and the site restarted with its disks and links intact. It gave no views, in any container, until the backlog had arrived 200 s later.

**Cause.** `CatchUp::told` made the site reach everything of its own lanes that the other site shows, since any of that may have been flushed. That includes the early write, which is held back here behind the backlog.

**Fix.** The site does not wait for a log that its cut held back, by the other site's last word of it. A site that confirms a flush of such a log first takes
that hold out of its word, and stores it in the same round. Having the flush wait for a newer word would fail it while its site has no majority.

**Cost.** Such a flush adds one sync at each node of the other site.

**Left.** The site still waits for an early log that began in the last half second before the restart, since no word of the hold had been stored. It cannot tell that from a flushed write.

**Test.** `tests/faults/stalls/a_restart_does_not_wait_for_an_early_sessions_backlog.py`, and `early_restarts` in the simulator.
