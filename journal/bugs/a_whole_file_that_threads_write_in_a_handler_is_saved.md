# A whole file that threads wrote in a handler was not saved

**Found by.** An independent test of the fixes.

**How it showed.** Opened, written and closed by `to_thread` in a `finally`, it was discarded with no error.

**Cause.** An unreleased [fix](a_close_that_cleans_up_saves_nothing.md) handed the exception to `close` but not to `open`, so the
file seemed older than it.

**Fix.** The look-up of `open` and `writer` takes the exception along too. If the thread looks those up itself, nothing tells the
file from one that the exception cut short. It is then not saved, which warns and fails the process. The fix stays, since the bug
that it ended saved half a file in silence.

**Test.** The case of this name, whose variant `lambda` is expected to fail.
