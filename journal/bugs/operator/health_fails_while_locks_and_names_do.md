# `plait health` passed while locks, new names and `plait flush` failed

**Found by** an independent test of restarts.

**How it showed.** After a power cut with one node absent, `health` exited with 0. `mkdir`, `mv` and `plait flush` failed.

**Cause.** A silent node that may hide a write was only a warning.

**Fix.** It is a failure, whose text names `vouch` for one silent machine and `remove` for more. With `--node` it stays a warning, since scripts that
start nodes one by one wait for each in just that state.

**Not changed.** A site that hears no other passes, with a warning that flushes fail. Jobs there are promised to go on, and scripts wait for `health` after a `vouch`.

**Test.** The case of this name.
