# `declare-lost` gave up a range that old copies held

**Found by.** An independent test of placed containers.

**How it showed.** The site that stayed lacked part of a lane. Declaring that lost took the file out of `plait lost` at the site that had left.

**Cause.** The proof asked only the zone's present sites, while the declaration reaches old copies too.

**Fix.** The proof asks all old copies of the zone, and refuses if they hold the range or do not answer. [The design](../../last-copies.md).

**Cost.** While a site that was forced away is down and not retired, the command needs `--force`.

**Test.** `tests/faults/placement/declare_lost_spares_old_copies.py`.
