# Nodes that had failed as the cutter took the job again before the one that hears all

**Found by** the test of this name, when a change elsewhere moved its trace.

**How it showed.** At a site of five with two broken links, the job went round the other four nodes for over 12 s.

**Cause.** Each attempt doubles a node's wait, and stepping in counted as one whatever came of it. The node that hears all had stepped in at the same moment as another, and given way. A
node that had become the cutter by a time-out, and had missed another node, was not counted at all.

**Fix.** An attempt counts only if the node then misses another, and any such term counts as its first. The second half alone did not mend the test.

**Test.** The test of this name in `crates/sim/tests/sim/rivals.rs`.
