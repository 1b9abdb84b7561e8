# A task's whole file was dropped for another's exception

**Found by.** An independent test of the clients.

**How it showed.** An asyncio task or a generator ended its `with fs.open(...)` well, while the code that drove it was in a
`finally` for an exception of its own. The file was not saved, its marker was, and the process exited with 0.

**Cause.** `sys.exception()` in a coroutine or generator also gives what its driver handles.

**Fix.** A file remembers the generators and coroutines in which it was opened. An exception whose handler lies outside one of
those has not touched it, unless that is a context manager's, which is resumed to clean up. So a generator that a `finally` tells
to finish saves what it has, as it would locally. So does a task that catches its cancellation and ends its `with` block.

A frame's address is used again, so at first a second call of one coroutine passed for the opener, and saved half a file. One that
stands where the opener stood, or that the handler itself awaits, no longer does. A routine that was given the file and has used it
may or may not have written all of it, and would never see the exception, so its `close` raises. The cost is a walk of the stack
whenever another frame writes.

**Test.** The case of this name, `test_a_generator_that_was_given_a_file_hears_that_it_is_not_saved`,
`test_a_second_call_of_the_coroutine_that_opened_a_file_saves_no_half` and
`test_a_context_manager_that_a_finally_closes_saves_nothing`.
