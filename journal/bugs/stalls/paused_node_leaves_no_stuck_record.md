# A paused node left a record that was held back for good

**Found by** an independent test of pauses, which showed on real processes what the simulator had found.

**How it showed.** A node paused for about 20 s during renames, with a window of 1 s. The site never again said "caught up". After that node restarted, `plait token` timed out.

**Cause.** On waking, the node stores an abandoned rename from a socket before it learns of the bar. The rename needs freed bytes, so `Late::review` holds it back. That it was never acknowledged was known only in memory. A node that died with the only copy of a rename left the same.

**Fix.** A record that borrows is acknowledged only after a later sealed batch has *cleared* it, which the author does if its bar and its partner's allowed the record. A late record that is not cleared, not shown anywhere and whose bytes are nowhere is given up, like a change without its last part. Roundups wait for no uncleared record that the bar has passed. Batches of earlier releases count as cleared.

A mark on the records that were *not* acknowledged would cost nothing, but a node that dies cannot write it. Refusing the record after a pause misses one that was stored just before.

**Cost.** A rename, copy, snapshot or large write's commit takes two syncs in a row on two machines, not one. On a quiet lane the second is an empty batch of about 55 bytes.

**Test.** `tests/faults/stalls/paused_node_leaves_no_stuck_record.py`, and `stalls::a_late_rename_that_its_node_did_not_acknowledge_needs_no_operator` in the simulator.
