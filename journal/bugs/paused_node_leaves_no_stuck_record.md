# A paused node leaves a record that is held back for good

**Found by** an independent test of pauses, which showed on real processes what the simulator had found.

**How it showed.** A node paused for about 20 s during renames, with a window of 1 s. The site never again said "caught up". After that node restarted, `plait token` timed out.

**Cause.** On waking, the node stores an abandoned rename from a socket before it learns of the bar. The rename needs freed bytes, so `Late::review` holds it back. That it was never acknowledged is known only in memory, so after a restart `Roundup::lagging` waits for it.

**Fix.** None yet. Left to try: store a mark that it was never acknowledged.

**Test.** `tests/faults/stalls/paused_node_leaves_no_stuck_record.py`, which is expected to fail.
