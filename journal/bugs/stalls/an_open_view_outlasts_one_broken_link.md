# One broken link made an open view expire

**Found by.** An independent test under load and faults.

**How it showed.** With one link down in a site of three, a job's view expired while all its other calls worked.

**Cause.** Both ends ran rounds, each with a majority through the third node, and each went on without the other's leases.

**Fix.** A node that two cutters with a majority poll lets neither raise the floor. Any two majorities share such a node. Cost:
nothing is freed while that link is down, and the status names the other cutter.

**Test.** `tests/faults/stalls/an_open_view_outlasts_one_broken_link.py`.
