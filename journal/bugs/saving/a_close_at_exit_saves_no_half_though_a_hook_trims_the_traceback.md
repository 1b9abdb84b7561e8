# An exit handler saved half a file if a hook had trimmed the traceback

**Found by** an independent test of the fixes.

**How it showed.** `sys.excepthook` left the outermost frame out, and the close that `atexit` made saved the half.

**Cause.** [A crash was told](a_close_at_exit_saves_after_a_passing_test_run.md) by the exception's own traceback, which a hook can change.

**Fix.** It goes by `sys.last_traceback`, which is set before the hook runs. It costs nothing.

**Test.** The case of this name.
