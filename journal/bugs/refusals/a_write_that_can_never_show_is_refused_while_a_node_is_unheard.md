# A write that could not show was acknowledged while a node was unheard

**Found by** a review of the fix for sessions that outlive a restore.

**How it showed.** A restore took one of a session's writes. With one node of the site down, its next put was acknowledged, and stayed
hidden after that node returned.

**Cause.** A node [held such a write back](../copies/a_write_acknowledged_after_a_restore_gets_published.md) only once all nodes had been heard to
lack what it depends on. One that had just started had heard none.

**Fix.** What a write depends on was on two machines. If all but one lack it, a disk has been lost, so the write waits for that machine. In its first
2 s a node also holds back a write whose causes it knows of no copy of.

**Cost.** That session's writes wait while the machine is silent, though it may have the cause. After a restart without a majority, a session with
unpublished writes can wait for 2 s.

**What cannot be fixed.** With two machines unheard, or no majority, the site is just like one that is split and has lost nothing. Any two machines must
then acknowledge. So the write is, the status lists its cause as missing, and `plait lost` gives it at every site. The same goes for 10 s while a witness lists the lane as growing.

**Test.** `last_copies::a_write_that_can_never_show_is_refused_while_a_node_is_unheard` in the simulator, and `with_two_machines_unheard_such_a_write_is_acknowledged_and_listed_as_lost`.
