# A site's restart in a partition hid its conflicts

**Found by.** An independent test of history.

**How it showed.** Files of the site that was cut off were replaced, and not listed.

**Cause.** The seen times were only in memory, and a restart guessed the cut's own.

**Fix.** They are stored with the cut, in slots of version 2. See [conflicts](../../history.md#conflicts).

**Cost.** Up to 18 bytes for each site in a slot.

**Test.** tests/faults/history/a_conflict_is_listed_long_after_a_sites_restart.py
