# The overview said that nothing needs attention beside six conflicts

**Found by.** an independent test of the console.

**How it showed.** That followed a restart of the site. `plait status` counted none either.

**Cause.** A replica learnt of contested paths only as records arrived or were pruned, and kept them in memory.

**Fix.** After it opens, each count also searches the next 16,384 paths of its table. Until that has ended the status gives no total, and the overview says so. Still open: if the restart comes between the two sides' arrivals, the count can lack that conflict for the retention window.

**Cost.** One pass over the index after each start, spread over the calls for the status.

**Test.** `test_the_overview_counts_conflicts_after_a_restart`.
