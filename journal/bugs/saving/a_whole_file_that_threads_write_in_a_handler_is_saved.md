# A whole file that threads wrote in a handler was not saved

**Found by.** An independent test of the fixes.

**How it showed.** Opened, written and closed by `to_thread` in a `finally`, it was discarded with no error.

**Cause.** An unreleased [fix](a_close_that_cleans_up_saves_nothing.md) handed the exception to `close` but not to `open`, so the
file seemed older than it.

**Fix.** The look-up of `open` and `writer` takes the exception along too. For a thread that looks those up itself:
[A pool's thread runs for its submitter's exception](a_close_in_another_threads_own_code_saves_nothing.md).
On a thread of no pool, such a file is still not saved, which warns and fails the process.

**Test.** The case of this name, with its variant `lambda`.
