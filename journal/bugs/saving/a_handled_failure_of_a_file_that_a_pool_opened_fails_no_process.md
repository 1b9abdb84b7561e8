# A handled exception failed a process whose file a pool had opened

**Found by.** A review of the code.

**How it showed.** `to_thread(fs.open, ...)`, an exception, and `to_thread(file.close)` in a `finally` rightly left the old file.
But it warned, which fails the process at its exit, also when the program handled the exception.

**Cause.** Any file from another thread was taken for one that may have been opened for that very exception.

**Fix.** The process fails only if the handler has also written to the file, which may then be [its whole report](a_whole_report_that_a_pool_opens_in_a_finally_is_not_lost_in_silence.md).
Sparing every file that a pool had opened was built earlier and undone, since it lost that report in silence. Either way the file now warns and is kept.

**Test.** The test of this name in `tests/test_python_saving_threads.py`.
