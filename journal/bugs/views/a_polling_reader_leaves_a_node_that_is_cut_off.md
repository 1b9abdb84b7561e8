# A node that was cut off answered from its last cut without end

**Found by.** An independent test of views.

**How it showed.** One node of three lost its peers while clients still reached it. Up to half of the sessions that polled a file
got its old bytes, with no error, for as long as the fault lasted.

**Cause.** Only a session's first read asked for a round. Later ones took the node's published cut at any age, and so did the
shortcut. A first read, too, relied on a round from when its session opened.

**Fix.** A node chooses a view only if it is sure to have all that was published two suspicion times before the call came, which
is 0.8 s at a small site. It knows that from a poll that echoes its own report, or from a ticket that was served, so polls that
queued during a pause prove nothing. Otherwise the read waits for a round, and a stale node sends its session on. A shortcut
carries the time at which it runs out. Cost: without a majority, a running session no longer reads even what its node has, except
at a fixed view. With one, a read does no more work than before.

**Test.** `tests/faults/views/a_polling_reader_leaves_a_node_that_is_cut_off.py`.
