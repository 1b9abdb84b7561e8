# The directory grows with each restart

**Open.** In [an hour of restarts](../../an-hour-of-restarts.md), the slowest recovery from a fault rose from 2.3 s to 15 s.

**Cause.** Probably that each start leaves up to two [finished lanes](../../finished-lanes.md), which their holders list for good. A new cutter gathers all those lists and sends them to every node.
It also walks them for each digest. No profile of that run was taken.

**Fix.** None yet. Records name addresses in those lanes, so their holders must stay known somehow.

**Test.** `finished_lanes_leave_the_directory`, in the simulation. It shows the growth, and not the stalls.
