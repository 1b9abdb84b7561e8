# Adding machines takes locks from live holders

**Found by** an independent test of locks.

**How it showed.** After `grow` added three machines, another mount could take 12 to 27 of 100 held locks. All writes through the holders' mount then failed with `EIO`. Replacing a dead machine also lost locks.

**Cause.** From reading the code, not confirmed: new members change every panel, and `Recovery::is_sure` discards holds with too few witnesses. The number required grows with the panel, and a hold that a bare majority granted may have only one left.

**Fix.** None yet.

**Test.** `tests/faults/locks/locks_outlast_growth.py`, which is expected to fail.
