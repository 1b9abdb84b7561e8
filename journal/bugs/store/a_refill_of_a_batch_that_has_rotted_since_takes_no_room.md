# Bytes that were fetched for a damaged batch were never freed

**Found by.** The simulator.

**How it showed.** After every file was deleted, one disk still had some data.

**Cause.** Fetched bytes wait for the next sweep to store them. A scrub discarded their batch meanwhile, so the node no longer listed it.
The sweep stored it all the same, and no later one looked there.

**Fix.** A sweep stores fetched bytes only for the batches that the node still holds. It costs nothing.

**What is left.** The disk can still discard the batch while that sweep's job is queued.

**Test.** The simulator's test of this name.
