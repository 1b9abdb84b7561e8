# A handled exception failed a process whose file a pool had opened

**Found by.** A review of the code.

**How it showed.** `to_thread(fs.open, ...)`, an exception, and `to_thread(file.close)` in a `finally` rightly left the old file.
But it warned, which fails the process at its exit, also when the program handled the exception.

**Cause.** Any file from another thread was taken for one that may have been opened for that very exception.

**Open.** Sparing every file that a pool had opened was built and undone: it [lost a whole file in silence](a_whole_report_that_a_pool_opens_in_a_finally_is_not_lost_in_silence.md).
A needless failure is the lesser harm.

**Test.** The test of this name in `tests/test_python_files.py`, expected to fail.
