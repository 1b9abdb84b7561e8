# A forked child that closes its descriptors cannot connect

**Found by** an independent test of the Python package.

**How it showed.** `connect` raises `LocalError`.

**Cause.** By reading: each Tokio runtime clones one signal pipe of the process, which the child has closed.

**Fix.** None yet: the pipe cannot be made again, and a runtime with I/O always uses it. Building without Tokio's `signal` and `process` features
would remove it, once the five uses of the first and the four of the second are ported. A worker could then
[lease its views](a_child_that_closes_its_descriptors_keeps_its_files.md) on a thread with a table of descriptors of its own.

**Test.** The case of this name, which still fails.
