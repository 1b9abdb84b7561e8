# A killed removal leaves a hard link's names with different bytes

**Found by.** An independent test of hard links, by reading.

**How it showed.** At one site, `a` had `one two three`, and its link `b` lacked `two`, whose writer had not closed the file. A mount was killed while it removed `a`.
Both names stayed, and `b` had `one three two` after the writer's `close`. That happened in each of three runs.

**The promise.** [A change through a mount reaches all names](../../../docs/mount.md#hard-links), and concurrent appends have one order.

**Cause.** `level_for_removal` appends what `b` lacks and gives it the history of `a`. That is right only if `a` then goes, and the delete is another operation. Names with one history are never compared again.

**Fix.** Names are caught up by [resending](../../following-names.md) the writes that each lacks, under their first keys. The names are then alike, whether or not one goes.

**Test.** The case of this name.
