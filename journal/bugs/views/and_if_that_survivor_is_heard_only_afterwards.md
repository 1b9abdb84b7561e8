# A retirement ended an early session that had lost nothing

**Found by** the simulator, at seed 7001387 and nine others of 5,000.

**How it showed.** The session was told that no other site had what it had read. A survivor had just published all of it.

**Cause.** The session's node went by the survivors' stored cuts, which are up to a second old, and older in a partition.

**Fix.** The session ends only when each survivor has been heard since the retirement, and none of their nodes has the lane's next byte. A node's card now says exactly where a retired
site's lanes end. Until then the session's early reads wait.

**Cost.** While a second site is silent, those reads time out, and the session's writes may turn out stranded. `plait lost` lists them.

**Test.** The test of this name in `crates/sim/tests/sim/floor/ended_lanes.rs`.
