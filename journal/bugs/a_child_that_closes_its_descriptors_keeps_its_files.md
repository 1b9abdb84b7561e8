# A forked child crashed, or got a connection's bytes in its own files

**Found by** an independent test of the Python package, before the fault was released.

**How it showed.** The parent had a view or a large file open. A child that closed its descriptors, and never used Plait, aborted or found
foreign bytes in files that it had opened since. Commands started with a `preexec_fn` printed panics.

**Cause.** Every fork started a thread that connected, [to lease the parent's views](forked_child_keeps_its_view.md). Its descriptors were
closed under it, and their numbers went to the child's files.

**Fix.** Only `multiprocessing` workers start that thread. Any other child leases at its first read, which can raise `ExpiredError`. A worker
that closes descriptors which it does not own is still at risk. Left to try: lease on a thread with a table of descriptors
of its own (`close_range` with `CLOSE_RANGE_UNSHARE`) and a runtime that no other thread wakes. An idle large file's temporary copy would be in that
table too, so it needs another way to give up its lease.

**Test.** The case of this name, whose variant `worker` fails.
