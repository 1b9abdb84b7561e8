# A rollback to a snapshot left narrower modes

**Found by.** An independent test of the manual's recipes.

**How it showed.** After `chmod -R go-rwx`, `cp -r --delete` from a snapshot exited 0 with 700 where the snapshot has 755.

**Cause.** Two promises disagree: a rollback gives the snapshot's state, and no copy is more open than what it replaces.

**Fix.** A copy with `--delete` from an earlier state of the very same path is a rollback, and sets modes exactly. Directories that had no record get the default mode again. Every other copy still opens nothing.

**Failed attempts.** The first fix only said how many modes it had left. The tree was still not the snapshot's.

**Cost.** A rollback opens a file again that was closed on purpose since, as `restore --overwrite` does. It lists the tree once more.

**Test.** `tests/faults/saving/a_rollback_to_a_snapshot_brings_back_its_modes.py`.
