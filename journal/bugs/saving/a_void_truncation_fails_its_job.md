# A job succeeded though its site knew that its truncation was void

**Found by** an independent test of the mount.

**How it showed.** A rewrite at another site voided an `ftruncate(0)`. After the heal `close` succeeded, and the job exited with 0. No release had it.

**Cause.** The mount asked only about operations that give a file bytes.

**Fix.** After a rewrite it also asks about those that start the file over. A lock file that is only removed or replaced still closes.

**Test.** The case of this name.
