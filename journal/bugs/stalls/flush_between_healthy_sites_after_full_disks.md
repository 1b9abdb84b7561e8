# Two healthy sites could not flush while a third was down

**Found by** the simulator, and then an independent test of full sites.

**How it showed.** Every flush failed, though the files whose bytes the two sites lacked had been deleted.

**Cause.** A copy had to have all that the floor names, and the floor stands still while a site is silent.

**Fix.** Rule 4 of [hollow copies](../../hollow-copies.md). Flushes still fail while the cut shows bytes that only the silent site has, since the writer may have read them.

**Test.** The case of this name; `hollow::deleted_bytes_that_only_a_silent_site_has_hold_up_no_flush`.
