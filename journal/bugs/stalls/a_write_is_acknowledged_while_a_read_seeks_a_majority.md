# A waiting read kept its session's writes from being acknowledged

**Found by** the simulator (seed 1000050737 at `98b9276`), once the oracle no longer excused every write of a session that predates a restore. The script for that showed the second case.

**How it showed.** Two nodes of five were left, which is enough to acknowledge. A session with a read under way could not write if its container had a quota, or if it had opened after the
majority went. The write timed out as unavailable.

**Cause.** A node without a majority gives a read up after 1 s, and the session then moves to the next. Two waits of a write began anew at each node: 2 s for a count of the container, and 4 s for the site's time.

**Fix.** The session counts the 4 s itself, across nodes. A node that has had no majority for a while waits only 0.3 s for a count, which could not come. It would be simpler to go by the write's stamp, but a
client could then skip the count by lying.

**Cost.** In an outage of its majority, a node goes by its last count after about 1.5 s, where it took 2 s or more.

**Test.** `stalls::a_first_write_is_acknowledged_while_a_read_seeks_a_majority` and `stalls::a_write_under_a_quota_is_acknowledged_while_a_read_seeks_a_majority` in the simulator.
