# A mount took another process for its caller

**How it showed.** In a PID namespace whose `/proc` was the outer one's, each `write` took 5 s.

**Cause.** A request has its thread's number in the namespace that mounted. The mount looked that up in whichever `/proc` there was, and waited for a busy stranger to sleep.

**Fix.** If `/proc` is not of the mount's own namespace, every call counts as unseen. Behind `/dev/fd/N` nothing says which namespace mounted. There one thread that never sleeps
ends the tracing, and the rest of a split append is taken only from buffers that begin with the request's bytes. No test covers that.

**Test.** The case of this name.
