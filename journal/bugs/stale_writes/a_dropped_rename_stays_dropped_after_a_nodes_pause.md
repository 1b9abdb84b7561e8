# A rename that was given up got in when its lane changed keeper

**Found by** an independent test of the core.

**How it showed.** A hung machine's renames were [given up](../renames/a_hung_machines_rename_brings_back_no_freed_write.md). After a later pause or restart they were published, so replicas listed different late files, and flushes failed.

**Cause.** A keeper that had yet to read the batches behind a rename offered it as cleared.

**Fix.** It offers it as undecided. If the floor has passed such a rename, it waits for that read, and one that was given up stays so.

**Test.** The case of this name, also with `restart`. It failed in 7 of 10 runs before the fix.
