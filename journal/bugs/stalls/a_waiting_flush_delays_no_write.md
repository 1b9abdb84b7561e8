# A waiting flush made its session's writes stall at a paused node

**Found by.** An independent test of the core.

**How it showed.** At a cut-off site with a paused node, one thread waited in `flush`. Another's writes stalled about every 9 s, for 0.6, 1.1, 2.1 and 4.2 s.

**Cause.** A flush moves its session every 4 s, since another node may be better connected. The session dialled the paused node in its turn, with a limit that only grew.

**Fix.** The limit falls again at each answer, and a node that was silent [is not tried alone](a_session_opens_promptly_beside_many_silent_nodes.md). The first meeting with it still costs 0.5 s.

**Cost.** None beyond that fix's.

**Test.** `tests/faults/stalls/a_waiting_flush_delays_no_write.py`.
