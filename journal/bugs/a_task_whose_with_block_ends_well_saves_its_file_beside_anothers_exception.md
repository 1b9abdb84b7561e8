# A task's whole file was dropped for another's exception

**Found by.** An independent test of the clients.

**How it showed.** An asyncio task or a generator ended its `with fs.open(...)` well, while the code that drove it was in a
`finally` for an exception of its own. The file was not saved, its marker was, and the process exited with 0.

**Cause.** `sys.exception()` in a coroutine or generator also gives what its driver handles.

**Fix.** A file remembers the generators and coroutines in which it was opened. An exception whose handler lies outside one of
those has not touched it, unless that is a context manager's, which is resumed to clean up. So a generator that a `finally` tells
to finish saves what it has, as it would locally.

**Test.** The case of this name, and `test_a_context_manager_that_a_finally_closes_saves_nothing`.
