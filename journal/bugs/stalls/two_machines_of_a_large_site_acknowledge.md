# Two machines that were split from a large site did not find each other

**Found by.** An independent test of the core.

**How it showed.** Fourteen of a site's 16 nodes were paused. Puts at the other two took up to 25 s, or failed after 30 s.

**Cause.** Without a majority the directory still lists all nodes as up. A lane tried them as partners one at a time, and its session left meanwhile and did the same.

**Fix.** From the second stall, a lane pings 8 untried nodes, and twice as many at each further one. It prefers those that answer. The session [searches side by side](a_session_opens_promptly_beside_many_silent_nodes.md).

Sending the batches themselves to several nodes was rejected on paper: it would leave copies that nobody counts.

**Cost.** Two new messages.

**Test.** `tests/faults/stalls/two_machines_of_a_large_site_acknowledge.py`.
