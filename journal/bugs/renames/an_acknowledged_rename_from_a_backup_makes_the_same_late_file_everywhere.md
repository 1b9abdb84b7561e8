# An acknowledged rename from a backup made a late file at only some replicas

**Found by** the simulator (seed 32743 at `f7e8b8d`).

**How it showed.** A site was restored whole. It brought back an acknowledged rename, or took one on its old view, that had missed a write through an open file. That file had been replaced since, more than
a retention window ago. Replicas that had pruned the write made no [late file](../../late-files.md), and the others did, so one cut listed different files. Or a site showed the late file, and then freed its bytes.

**Cause.** A replica makes a late file from the rows that it has when the rename arrives. And a late rename waited only for the holders of the blocks that it names, while others went on freeing by a revision without it.

**Fix.** What superseded a pruned write is itself kept. So a replica can tell that a rename has not seen a put, delete or rename of its file by which it has pruned. It notes that in a row, and is
rebuilt from the lanes once a view or a sweep's horizon has the rename. One that is [given up](a_hung_machines_rename_brings_back_no_freed_write.md) at once needs no rebuild.
A late rename also waits until every holder has swept by a revision that has it.

**Cost.** The shard's replicas are rebuilt at every site that had pruned, and its reads wait meanwhile. If the write was already freed everywhere, the late file cannot be read, flushes fail, and the status lists the bytes as
missing, until an operator declares them lost. A rename whose own blocks all lie above the floor does not count as late. Its late file is the same everywhere, but a sweep that is under way may still free it.

**Test.** The case of this name, `old_disks::late_files` in the simulator, and `late::only_a_rename_that_comes_after_its_file_was_pruned_asks_for_a_rebuild` in the index.
