# A restart during `retire` lets it lose acknowledged writes

**Found by.** an independent test of the operator's commands.

**How it showed.** A node of the leaving site restarted during the check. The command succeeded without `--force`, and 5 of 131
acknowledged files were gone.

**Cause.** The pause that keeps the site from acknowledging was only in memory.

**Fix.** The topology [closes the site](../../witnesses.md#inventories), and a node's inventory counts only once that is on its disk.
The cost is a version of the topology, and a second one for a refusal.

**Test.** The case of this name, with `closed` and `killed`.
