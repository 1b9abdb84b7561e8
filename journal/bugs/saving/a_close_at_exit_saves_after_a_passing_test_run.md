# An exit handler dropped a whole file after a caught exception

**Found by** an independent test of the fixes.

**How it showed.** A passing run of pytest, whose last test was expected to fail, lost the file that `atexit` closed.

**Cause.** [An earlier fix](a_close_at_exit_after_a_crash_leaves_the_old_file.md) took any new `sys.last_value` for a crash.

**Fix.** It counts only if its traceback reaches the outermost frame. It costs nothing.

**Test.** `test_a_close_at_exit_after_a_crash_leaves_the_old_file`, with the `code` module.
