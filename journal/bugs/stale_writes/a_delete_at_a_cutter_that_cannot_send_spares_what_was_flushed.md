# A delete at a cutter that cannot send voids what was flushed since

**Found by.** An independent test of the core.

**How it shows.** The cutter's machine hears the others and cannot send. A job sends it a delete, which is never acknowledged, and dies. Seconds later another job reads the file, appends through an open file, and flushes.
When the link is back, the file goes at both sites, and only `plait lost` has the flushed line. A node that is not the cutter discards the delete, and so does one that is cut off both ways.

**Promise.** Flushed data survives, and a dead job's write [does not take effect much later](../../stale-writes.md) unless its node's partner fails too.

**Cause.** `review_stale_writes` gives a lane up only if the node hears no other machine, or its own directory lists it as down. This node hears the new cutter's polls.
It has to ask a new cutter for the directory, and cannot. So its directory goes on listing it as up.

**Fix.** A node also counts as cut off when a poll with a majority names it as unheard.

**Test.** The case of this name.
