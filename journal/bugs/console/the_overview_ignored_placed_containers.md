# The overview ignored placed containers

**Found by.** an independent test of the console.

**How it showed.** A large copy into one was charted as 0 B/s, and its failing flushes were not shown.

**Cause.** The console read only the main zone's cut, and judged only the sum of all zones' statuses.

**Fix.** It follows each zone's cut, and judges each as `plait health` does. A rate is unknown while any zone gives no view.

**Cost.** A session for each placement.

**Test.** `test_the_overview_has_placed_containers`.
