# A forked child crashed, or got a connection's bytes in its own files

**Found by** an independent test of the Python package, before the fault was released.

**How it showed.** The parent had a view or a large file open. A child that closed its descriptors, and never used Plait, aborted or found
foreign bytes in files that it had opened since. Commands started with a `preexec_fn` printed panics.

**Cause.** Every fork started a thread that connected, [to lease the parent's views](../stalls/forked_child_keeps_its_view.md). Its descriptors were
closed under it, and their numbers went to the child's files.

**Fix.** Only `multiprocessing` workers start that thread. Any other child leases at its first read, which can raise `ExpiredError`. The thread
has a table of descriptors of its own (`close_range` with `CLOSE_RANGE_UNSHARE`), a runtime that no other thread wakes, and no signals. It holds
each lease until the worker has read or closed that view. An idle large file's temporary copy is mapped, so it needs no descriptor.

It costs a worker one more session until then. Before Linux 5.9 a worker leases at its first read, and it opens a snapshot then too.
Letting the parent hold the lease was turned down: an idle large file could not give that up.

**Test.** The case of this name with its variant `worker`, and `test_a_worker_that_closes_its_descriptors_keeps_what_it_inherits_and_no_more`.
