# An acknowledged rename from a backup makes a late file at only some replicas

**Open.** **Found by** the simulator (seed 32743 at `f7e8b8d`).

**How it shows.** A site is restored whole. It brings back an acknowledged rename, or takes one on its old view, that missed a write through an open file. That file has been replaced since, more than
a retention window ago. Replicas that have pruned the write make no [late file](../late-files.md), and the others do, so one cut lists different files.

**Cause.** A replica makes a late file from the rows that it has when the rename arrives. An unacknowledged rename is [given up](a_hung_machines_rename_brings_back_no_freed_write.md), but this one must show.

**Why it is open.** Replicas could be rebuilt from the lanes whenever such a rename is taken, as after a declared loss, and would then agree. The late file's bytes may be freed, though, and need an operator. That was not tried.

**Test.** `known_issues::an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere` in the simulator.
