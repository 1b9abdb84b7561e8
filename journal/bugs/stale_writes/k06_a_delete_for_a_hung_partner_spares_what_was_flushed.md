# A discarded delete came back from a hung partner's socket

**Found by.** An independent test of the fix for [stale writes](../../stale-writes.md).

**How it showed.** One node of a site of two hung. A job's delete at the other was never acknowledged, and the job was killed. Ten seconds later another site appended to that file through an open file, and flushed.
When the node went on, the file vanished, and the flushed line was only in `plait lost`. A dead job's write should not take effect so late after one fault.
It showed in 4 of 4 runs, in neither of 2 without the delete, and in one run of 0.12.0 too.

**Cause.** The author gives up its lane and discards the delete, as its log says. But the copy lies in the hung partner's socket. By reading, the partner wakes with a directory that still lists the lane
as authored, so `Queued::push` takes the copy without asking the author.

**Fix.** For 1.5 s after a standstill of its own, a partner asks the author about every copy.

**Cost.** One more round trip within the site for those copies.

**Test.** `tests/faults/stale_writes/k06_a_delete_for_a_hung_partner_spares_what_was_flushed.py`.
