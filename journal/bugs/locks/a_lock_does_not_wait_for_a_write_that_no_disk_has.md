# A lock waited ten minutes for a write that no disk had

**Found by** the simulator (seed 1000031454 at `6ba0434`).

**How it showed.** A holder wrote and unlocked. Both disks with that write were lost before a cut had it, while some of the lock's voters kept running. Every later attempt at the lock timed out,
and the status listed nothing to declare.

**Cause.** Voters remember where the last holder wrote, and the next one waits for a cut with that. They gave the place up only after ten minutes.

**Fix.** A voter gives it up after 5 s if it is gone, by the test that ends a session whose writes are lost: all nodes and sites are heard, no disk has it, and its lane has ended. As before, the next holder then
needs a proof that it has all acknowledged writes. While a node or site is silent, the ten minutes still hold.

**Test.** `traces_of_loss::a_lock_does_not_wait_for_a_write_that_no_disk_has` in the simulator.
