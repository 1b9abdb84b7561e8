# One cut listed different files after a hung machine's rename

**Found by** an independent test of the core.

**How it showed.** A node hung past the retention window with a rename on its way, while the file was appended to and deleted. Afterwards one cut gave up to five listings, for good.

**Cause.** A replica makes a late file from the rows that it has when the rename arrives. Some had pruned the append, and others had not.

**Fix.** Such a rename is [given up](../renames/a_hung_machines_rename_brings_back_no_freed_write.md), so no view has the rows that it made.

**Test.** `tests/faults/stale_writes/one_cut_lists_the_same_files_after_a_hung_machines_rename.py`, and `floor::overtaken` in the simulator.
