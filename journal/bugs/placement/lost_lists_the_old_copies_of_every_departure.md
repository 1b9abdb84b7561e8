# `plait lost` showed only the first of a site's old copies

**Found by.** An independent test of placed containers.

**How it showed.** After two forced departures only the first one's files were listed, and `--delete-old-copies` deletes both.

**Cause.** A session could ask only for "the" old copies.

**Fix.** A session names the departure, and `plait lost` opens one for each. [The design](../../last-copies.md).

**Cost.** None.

**Test.** `tests/faults/placement/lost_lists_the_old_copies_of_every_departure.py`.
