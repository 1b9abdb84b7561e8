# `place` took a silent site's data for none

**Found by.** An independent test of placed containers.

**How it showed.** With the container's only site down, a site of half the size was added, and later filled up.

**Cause.** The size was the greatest that any site told, or else 0.

**Fix.** A site is added only if one that has caught up tells the size, be it through a gateway.

**Cost.** None.

**Test.** `tests/faults/placement/place_checks_the_room_while_the_holder_is_down.py`.
