# A restart beside a dead node of four stops most locks

**Found by.** An independent test of the fixes for locks.

**How it showed.** With one node of four dead, another restarted. In two runs, 12 and 18 of 20 exclusive creations then failed,
with an error that names no node.

**Cause.** By reading, a panel that has both nodes has one voter with a whole memory. It then asks for the [proof of all
nodes](../locks.md), which the dead one never gives.

**Fix.** None yet. Starting or removing the dead node ends it, as does `vouch`.

**Test.** The case of this name, which is expected to fail.
