# A forked child's view expired before its first read

**Found by** an independent test of the Python package.

**How it showed.** The parent closed its handle, the window passed, and the child got `ExpiredError`.

**Cause.** The child took a lease only at its first call.

**Fix.** A thread in the child leases each open view and large file at once. So every child of a process with an open view opens a
session, and holds back freeing until it closes the view or ends.

**Test.** The case of this name.
