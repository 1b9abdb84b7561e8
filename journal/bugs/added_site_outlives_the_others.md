# An added site serves no reads once the older site is lost

**Found by** an independent test of adding sites, which showed a documented limit on real processes.

**How it showed.** The only older site was lost while an added one was filling. After `retire`, all reads at the survivor timed out, even of new files. `plait health` still exited 0.

**Cause.** `Floor::is_readable` waits for a bar that the lost site had set. The health check ignores the bar.

**Fix.** None yet.

**Test.** `tests/faults/stalls/added_site_outlives_the_others.py`, which is expected to fail.
