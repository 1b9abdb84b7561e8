# Declaring a later range lost let in a rename that had been dropped

**Found by.** An independent test of the operator's tools.

**How it showed.** A hung machine's rename was [given up](../renames/a_hung_machines_rename_brings_back_no_freed_write.md). Its site was then lost with an unrelated write in the same lane.
After `declare-lost` the rename showed, and replicas disagreed about its late file.

**Cause.** Any lost range after a record counted as one that may have cleared it.

**Fix.** Only one batch can clear a record: the first that says that the lane was sealed so far. A keeper now knows whether it has read that batch, or else where it can be, and only
a loss of that place counts. An author writes that batch at once, also for a record that it drops. And no loss brings back a record that the site has given up, since what it missed may be freed.

A site that had not yet stored that it gave the rename up still let it in, if its cutter changed and that very batch was declared lost. So the loss now counts only for a rename that the floor has not passed. That needs no memory.

**Cost.** An acknowledged rename stays dropped if no site has published it, every copy of the batch that cleared it is lost, and the floor passes it before it can show. `plait lost` lists it. Needs and scans
have one more field on the wire.

**Test.** The test of this name in the simulator, and `a_dropped_rename_stays_dropped_when_the_batch_that_did_not_clear_it_is_declared_lost`.
