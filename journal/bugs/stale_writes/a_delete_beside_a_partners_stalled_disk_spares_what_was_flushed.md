# A partner's stalled disk lets a dead job's delete void what was flushed since

**Found by.** An independent test of the core.

**How it showed.** At a site of two nodes, one node's syncs stall for 8 s. A job at the other sends the delete of a log, gets no acknowledgement, and is killed.
Three seconds later a job at another site reads the log, appends through an open file, and flushes. When the disk answers, the delete shows. The log goes, and only `plait lost` has the flushed line.
At sites of three and five nodes, a stall of the author's own disk made dead jobs' writes show 3 s late, which is when a node counts as slow.

**Promise.** Flushed data survives, and a dead job's write [does not take effect much later](../../stale-writes.md).

**Cause.** The partner answers until its disk has hung for 10 s, so the author is neither cut off nor outrun, and `review_stale_writes` keeps the lane.
The partner then asks about its [overdue copy](../stalls/a_hung_partners_copy_voided_flushed_appends.md), hears that nothing was discarded, and confirms it. That fix thus covers only a partner that falls silent.

**Fix.** The author also gives the lane up if its own disk was prompt, and it waits for the only partner that is up. The partner then hears that its overdue copy was discarded.
Writers that still wait are thrown out with it only if the lane has sealed something. Otherwise impatient jobs could starve them beside a partner that is always slow.

A first form applied with any number of partners. One stalled disk holds up no lane there, and the rule discarded a rename that a test of the simulation holds up at three nodes.

**Cost.** Sessions that wait in that lane resend, and the lane stays in cuts.

**Left open,** by reading: a second such job in the same stall, if a live writer waits in the new lane too.

**Test.** The case of this name.
