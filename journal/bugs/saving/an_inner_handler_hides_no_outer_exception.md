# An inner handler hid the exception that had cut a write short

**Found by.** An independent test of the clients.

**How it showed.** A `finally` closed a half-written file inside `except StopIteration`, or through an `ExitStack` that swallowed
another error. The half replaced the old file.

**Cause.** Only `sys.exception()` was judged, which is the innermost handler's.

**Fix.** A file is saved only if every exception that is still being handled allows it, also on a pool's thread. `__context__` alone
would include those that have been replaced, so the code's exception table says which handlers each frame is in. A write in an
`ExitStack`'s callback counts as clean-up, so in an `except` block that has written nothing else, that `close` is now refused.

**Test.** `test_an_inner_handler_hides_no_outer_exception` and `test_only_an_exception_that_is_still_handled_counts`.
