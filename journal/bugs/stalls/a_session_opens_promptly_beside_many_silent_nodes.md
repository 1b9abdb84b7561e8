# A new session dialled silent nodes one after another

**Found by.** An independent test of the core.

**How it showed.** Seven of a site's 15 nodes were paused. Of 200 new sessions, the slowest took 23.6 s.

**Cause.** `Link::run` dialled one address at a time, and doubled its limit at each time-out.

**Fix.** After one time-out it dials 4 nodes side by side, then 16, then 64, and goes to the first that answers. It remembers the silent ones, and never tries one alone.

Racing the real dials was rejected on paper: each asks four more nodes for former keys, and a shared question would let a node answer for itself.

**Cost.** One more handshake after a time-out, at each node that is tried.

**Test.** `tests/faults/stalls/a_session_opens_promptly_beside_many_silent_nodes.py`.
