# A forked child that closes its descriptors cannot connect

**Found by** an independent test of the Python package.

**How it showed.** `connect` raises `LocalError`.

**Cause.** By reading: each Tokio runtime clones one signal pipe of the process, which the child has closed.

**Fix.** None yet: the pipe cannot be made again, and a runtime with I/O always uses it.

**Test.** The case of this name, which still fails.
