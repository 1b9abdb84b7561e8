# An exit handler saved half a file after a crash

**Found by** an independent test's reading of the Python package, and then shown on a real site.

**How it showed.** A program gave `file.close` to `atexit.register` or `weakref.finalize`, and died of an exception while writing. The half replaced the old file.

**Cause.** Exit handlers run after the traceback is printed, when no exception is at hand.

**Fix.** A close by an exit handler saves nothing, and warns, if an uncaught exception has come since the file was opened. A file that the handler opens itself is saved.

**Cost.** A log that is opened with `"w"` and closed in this way is not saved after a crash, just as under `with`. Mode `"a"` keeps it.

**Still open.** `sys.exit(1)` leaves no trace that an exit handler can read, so its close still saves. The status reaches compiled code only after the interpreter has ended.
Refusing every close at exit would lose the files of programs that succeed.

**Test.** The test of this name in `tests/test_python_files.py`. What is open has `a_close_at_exit_after_sys_exit_1_saves_nothing`, expected to fail.
