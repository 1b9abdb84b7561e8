# A close that an `AsyncExitStack` handed to a thread saved half a file

**Found by.** An independent test of the fixes.

**How it showed.** With `push_async_callback(to_thread, file.close)`, a failed write replaced the old file.

**Cause.** `close` was looked up before the exception, and ran on a thread that could not see it.

**Fix.** [A pool's thread runs for its submitter's exception](a_close_in_another_threads_own_code_saves_nothing.md).

**Test.** The case of this name.
