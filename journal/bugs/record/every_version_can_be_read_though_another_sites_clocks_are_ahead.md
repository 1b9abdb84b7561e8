# Two puts of a path got one time, so history could not give the first

**Found by.** An independent check of clients' records.

**How it showed.** With another site's clocks 20 s ahead, that happened in 20 of 20 rounds.

**Cause.** Every session that had seen the same cut stamped one nanosecond after it.

**Fix.** The first stamp after such a sighting goes up to 65 µs further, by a step that depends on the session's random id. Two first writes to one path still tie once in 65,536 times. A wider step would let busy sites gain on the clock.

**Cost.** None.

**Test.** tests/faults/record/every_version_can_be_read_though_another_sites_clocks_are_ahead.py
