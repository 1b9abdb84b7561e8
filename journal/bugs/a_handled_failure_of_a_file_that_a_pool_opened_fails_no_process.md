# A handled exception failed a process whose file a pool had opened

**Found by.** A review of the code.

**How it showed.** `to_thread(fs.open, ...)`, an exception, and `to_thread(file.close)` in a `finally` rightly left the old file.
But it warned, which fails the process at its exit, also when the program handled the exception.

**Cause.** Any file from another thread was taken for one that may have been opened for that very exception.

**Fix.** A pool's thread [knows its submitter's exception](a_close_in_another_threads_own_code_saves_nothing.md), so its files
are not.

**Test.** The test of this name in `tests/test_python_files.py`.
