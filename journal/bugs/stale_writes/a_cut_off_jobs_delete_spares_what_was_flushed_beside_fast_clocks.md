# Another site's fast clocks let a cut-off job's delete void what was flushed since

**Found by.** An independent test of the core.

**How it shows.** Brisk's clocks are 8 s ahead, and it has just written. A job at Arden loses its network as it sends a delete, and dies. Another job reads the file, appends through an open file, and flushes.
TCP delivers the delete after 8 s. The file goes at both sites, and only `plait lost` has the flushed line. The outage must match the clocks' lead within a second. With right clocks the delete is dropped.

**Promise.** Flushed data survives, and a dead job's write [does not take effect much later](../../stale-writes.md).

**Cause.** `Challenges::pass` lets a write through after a silence if its stamp is within a second of the site's clock. This stamp was 8 s ahead when it was made, so it looks new 8 s later.

**Fix.** The challenge goes by `op.time - op.lead`, which is the site's clock when the write was made.

**Test.** The case of this name.
