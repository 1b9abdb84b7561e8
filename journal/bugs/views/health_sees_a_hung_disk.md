# A node with a hung disk counted as sound

**Found by.** An independent test of views.

**How it showed.** After 40 s in which one node's syncs did not return, `health --strict` passed. The next node was stopped, and
writes failed.

**Cause.** The node still answered polls, so it was up. Each role that should have passed it by needed a rule of its own, and most
had none.

**Fix.** The store times its writes and reads, and syncs one byte every 5 s so that an idle disk is asked too. While one has
waited 10 s, the node holds its own lock (`standstill.rs`). To the others that is a pause, which every role already handles.
Exiting was the other choice, but a frozen file system thaws, and should then need no operator. Cost: that sync, and a node on a
disk that slow serves no reads either.

**Test.** `tests/faults/views/health_sees_a_hung_disk.py`.
