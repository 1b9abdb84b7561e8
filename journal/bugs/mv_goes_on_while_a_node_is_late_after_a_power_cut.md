# `mv` hangs while one node is late after a power cut

**Found by.** An independent test of the fixes for locks.

**How it showed.** Two nodes of three came back. `mv a b` hung in a mount, though a plain `rename` worked.

**Cause.** By reading, `mv` first tries `RENAME_NOREPLACE`, which is an exclusive creation and so waits for the absent node.

**Fix.** None yet. The absent node may hold a file of that name, so going on could replace it.

**Test.** The case of this name, which is expected to fail.
