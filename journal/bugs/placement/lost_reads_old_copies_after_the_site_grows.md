# New machines made old copies unreadable

**Found by.** An independent test of placed containers.

**How it showed.** A site went from two nodes to four, and every `plait lost` then failed.

**Cause.** The new nodes counted as members of the zone that the site had left, and ran no node for it. So it had no majority.

**Fix.** Every node runs it. [The design](../../last-copies.md).

**Cost.** A new machine runs one idle node for each departure.

**Test.** `tests/faults/placement/lost_reads_old_copies_after_the_site_grows.py`.
