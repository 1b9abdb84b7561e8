# A delete that a running node had taken voided what was flushed since

**Found by** an independent test of the core.

**How it showed.** A node stored a delete and was then cut off or paused, or its disk hung. The job gave up. When the node was back, the log was gone, and the appends that had been flushed meanwhile were void.
A node that stood still twice did the same with a delete in its socket.

**Cause.** An author sealed a batch however old it was, and a partner took any copy. An answer to a challenge counted however long it had lain.

**Fix.** The node [gives the lane up](../../stale-writes.md), partners ask before they take such a lane's copies, and a second standstill brings a second challenge.

**Cost.** See there, also for what is left.

**Test.** `old_disks::tails` in the simulator. Each of the three rules has a test that fails without it.
