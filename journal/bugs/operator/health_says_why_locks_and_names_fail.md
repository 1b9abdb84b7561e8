# `plait health` did not say that locks, new names and `plait flush` failed

**Found by** an independent test of restarts.

**How it showed.** After a power cut with one node absent, `health` exited with 0 and listed the node. `mkdir` and `plait flush` failed.

**Cause.** A silent node that may hide a write is only a warning, which named no effect and no cure.

**Fix.** A part. The warning says what fails, and names `vouch` for one silent machine and `remove` for more. Another says that flushes fail while no site is heard.

**What failed.** Making it a failure, as `4b1f6755` has. Scripts wait for plain `health` in just that state, before they vouch or rename, and two cases broke. It can become one once that
state is rare, or those calls work in it.

**Test.** The case of this name.
