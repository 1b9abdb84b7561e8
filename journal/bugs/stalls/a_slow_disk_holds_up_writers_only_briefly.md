# Writers could take over 2 s to leave a slow disk

**Found by.** The simulator, once other changes had moved its trace.

**How it showed.** The last slow write came 2.05 s after the disk slowed, where the manual says a second or two.

**Cause.** Seeing that a node is swamped takes up to a second of sparse writes, and the cutter then waited another whole second
for it to recover.

**Fix.** It waits 0.8 s. A node that has been relieved stops looking swamped in about 0.5 s.

**Test.** `a_slow_disk_holds_up_writers_only_briefly` in `crates/sim/tests/sim/balancing.rs`.
