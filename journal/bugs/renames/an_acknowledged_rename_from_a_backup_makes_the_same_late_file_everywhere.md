# An acknowledged rename from a backup made a late file at only some replicas

**Found by** the simulator (seed 32743 at `f7e8b8d`).

**How it showed.** A site was restored whole. It brought back an acknowledged rename, or took one on its old view, that had missed a write through an open file. That file had been replaced since, more than
a retention window ago. Replicas that had pruned the write made no [late file](../../late-files.md), and the others did, so one cut listed different files. Or a site showed the late file, and then freed its bytes.

**Cause.** A replica makes a late file from the rows that it has when the rename arrives. And a late rename waited only for the holders of the blocks that it names, while others went on freeing by a revision without it.

**Fix.** What superseded a pruned write is itself kept. So a replica can tell that a rename has not seen a put, delete or rename of its file by which it has pruned. It notes that in a row, and is
rebuilt from the lanes once a view or a sweep's horizon has the rename. One that is [given up](a_hung_machines_rename_brings_back_no_freed_write.md) at once needs no rebuild.
A late rename also waits until every holder has swept by a revision that has it.

**Cost.** The shard's replicas are rebuilt at every site that had pruned, and its reads wait meanwhile. If the write was already freed everywhere, the late file cannot be read, flushes fail, and the status lists the bytes as
missing, until an operator declares them lost.

**A rename of new blocks.** Its claim stated only their places, so it did not count as late, and a sweep that was under way freed its late file. There were two forms:

| The rename | What tells now | What would not |
| --- | --- | --- |
| comes from a backup | The floor has passed its stamp. | |
| is made at a restored site | It states its view, unless its node's process has taken part in the present floor. | Its stamp is new. |

Stating the view always is exact, but stores 26 KB with each commit by rename at 1,000 nodes. Now that is paid from a node's start until the next agreed floor, which takes a retention window or as long as a site is silent.
A cluster that has no bar yet pays only while a site is unheard. The cost was not measured.
By reading, two gaps are left: a backed-up rename whose clock was ahead of all that the floor has, and a site that is restored to the cluster's first window, in the moment between hearing all sites and hearing their bar.

**Test.** The case of this name, `old_disks::late_files` in the simulator, and `late::only_a_rename_that_comes_after_its_file_was_pruned_asks_for_a_rebuild` in the index.
