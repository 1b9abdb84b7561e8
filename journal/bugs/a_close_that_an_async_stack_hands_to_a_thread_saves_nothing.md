# A close that an `AsyncExitStack` hands to a thread saves half a file

**Found by.** An independent test of the fixes.

**How it showed.** With `push_async_callback(to_thread, file.close)`, a failed write replaced the old file.

**Cause.** `close` is looked up before the exception, and runs on a thread that [cannot see
it](a_close_that_cleans_up_saves_nothing.md).

**Fix.** None. Entering the file on the stack is safe.

**Test.** The case of this name, which is expected to fail.
