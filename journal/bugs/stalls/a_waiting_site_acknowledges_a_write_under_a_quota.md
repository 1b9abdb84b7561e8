# A waiting site never acknowledged a write under a quota while its session also read

**Found by** the simulation (seed 9207549 at `79f33035`).

**How it showed.** A plain put timed out at a restored site that was cut off.

**Cause.** The nodes had no count of the container. A write waits 2 s for one, on each connection anew. But the session's read failed after 1 s, and moved it to the next node.

**Fix.** At a site that waits, those 2 s run once for the container.

**Cost.** None.

**Test.** `access::a_write_that_gets_no_count_is_acknowledged_while_a_read_moves_its_session_on` in the simulation.
