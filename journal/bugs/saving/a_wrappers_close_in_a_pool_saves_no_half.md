# A wrapper's close in a pool saved half a file

**Found by** an independent test of the fixes.

**How it showed.** An `except` block gave the `close` of an `io.TextIOWrapper` to `to_thread`, and raised. The half replaced the old file.

**Cause.** A compiled `close` has no frame, so what it flushed passed for the block's own write.

**Fix.** The pool's `submit` looks at what it is given. It costs nothing outside handlers.

**Test.** The test of this name in `tests/test_python_saving_threads.py`.
