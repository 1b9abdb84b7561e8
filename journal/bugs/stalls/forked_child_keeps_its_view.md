# A forked child's view expired before its first read

**Found by** an independent test of the Python package.

**How it showed.** The parent closed its handle, the window passed, and the child got `ExpiredError`.

**Cause.** The child took a lease only at its first call.

**Fix.** A thread in each `multiprocessing` worker leases each open view and large file at once. So every worker of a process with an
open view opens a session, and holds back freeing until it closes the view or ends. The child of a bare `os.fork` still leases at its
first read, like [a worker before Linux 5.9](../saving/a_child_that_closes_its_descriptors_keeps_its_files.md).

**Test.** The case of this name.
