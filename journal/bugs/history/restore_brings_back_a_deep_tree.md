# `restore` ran out of locks in a deep tree

**Found by.** an independent test of restores and copies.

**How it showed.** `restore` brings back missing files. With 300 files that each lay below 33 directories of their own, it failed with "a session may hold 8192 locks". With 16 it worked. It failed in 3 of 3 runs, and passed in 2 of 2 without the trigger. 0.12.0 passes.

**Cause.** A batch of 256 files claims all directories above them at once. `claim` counts at most 2,048 of those, and does not divide the batch.

**Fix.** A batch is claimed in parts, which get smaller as its paths get deeper.

**Cost.** None.

**Test.** The case of this name.
