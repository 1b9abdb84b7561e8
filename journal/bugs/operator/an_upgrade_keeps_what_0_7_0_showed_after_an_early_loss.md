# An upgrade from 0.6.0 or 0.7.0 brings an early repair back under later writes, and in snapshots

**Found by** an independent test of [the fix that keeps such repairs](a_file_that_was_repaired_after_a_loss_outlasts_the_upgrade.md), which causes it.

**How it shows.** A release before 0.6.0 declared a file's bytes lost, and a user repaired it in place through a mount. 0.7.0 hides that repair, and shows the file before it. A user takes a snapshot, and appends by path.
After the upgrade the snapshot has the repair, and the file has the repair with that append.

**Cause.** Only a write that names its file tells which of the two its writer saw.

**Why the stored data cannot decide.** Take a lost put, a repair and an append by path. If 0.7.0 took the append, its writer saw the earlier file. If 0.3.0 or 0.8.0 did, it saw the repair.
The records and the topology are the same in all three, so any rule changes one of them. A snapshot is only a cut, and names no release either.

| What might tell them apart | Why it does not |
| --- | --- |
| Counting a write by path as a use of the earlier file | Today's next append to a repaired file would discard the flushed repair. |
| The layout of the append's batch | That of 0.3.0 ends sooner, but 0.7.0 and 0.8.0 write the same fields for an append. |
| The version of the data directory | A new or emptied node has no earlier one, so replicas would differ at one cut. Nor does it date a snapshot. |

Undoing the other fix would hide a flushed repair from every cluster that comes straight from the release that took it. As it is, the repair and the later writes both show.

**What to do.** Before the upgrade, write each such file anew from a local copy, and copy its versions out of the snapshots. The file, and snapshots taken after that, then read the same.

**Outcome.** A node [names such files and asks](../../upgrade-confirmation.md) before it upgrades.

**Test.** `an_append_by_path_keeps_a_repair_and_an_upgrade_from_0_7_0_names_it` in the index, and `tests/test_samples.py`.
