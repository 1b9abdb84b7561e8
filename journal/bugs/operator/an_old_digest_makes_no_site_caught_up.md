# The status said "caught up" by a digest that a partition had held up

**Found by** the simulation (seed 9211891 at `79f33035`).

**How it showed.** Just after a partition of 11 s, a site was "caught up" without a write that the other had acknowledged at its beginning.

**Cause.** A connection that outlasts a partition delivers what was sent before it. A digest counted from when it arrived, however old it was.

**Fix.** Each digest says which of the receiver's it answers. "Caught up" takes an answer to one of the last 4 s, from every site.

**Cost.** About 25 bytes in each digest, and one round trip before a new cutter says "caught up".

**Test.** `wan::a_digest_that_a_partition_has_held_up_makes_no_site_caught_up` in the simulation.
