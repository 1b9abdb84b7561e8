# A lock passed on before mapped files were saved

**Found by** an independent test of the mount.

**How it showed.** Two mounts took 40 turns under a lock file to raise a counter in a mapped file, and it ended at 20.

**Cause.** An unlock had the kernel write back only the locked file's pages.

**Fix.** It does so for every file that has pages which a mapping may have changed. Those pages are dropped at each
unlock, and read again.

**Test.** `tests/faults/locks/a_locks_taker_sees_what_the_holder_wrote_through_a_mapping.py`.
