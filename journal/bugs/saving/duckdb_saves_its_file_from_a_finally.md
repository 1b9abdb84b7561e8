# DuckDB lost files that it wrote in a `finally`

**How it showed.** About 8% of the Parquet files that `COPY` wrote while an exception passed did not exist. Nothing raised or warned.

**Cause.** DuckDB opens a file on one thread and closes it on another. The opening noted only its own thread's exceptions, so the close took one
that was already passing for a new one. A file that was closed for a passing exception got only a note on that exception.

**Fix.** The opening notes the handlers that every thread is running, from `sys._current_exceptions`. None of them has cut the file short. And a file
that is not saved [always warns or raises, and is kept](../../fsspec-saves-only-on-purpose.md#no-bytes-vanish). The first form noted only the innermost handler,
and refused 2 of 83 files under an `except` block inside the `finally`.

**Test.** The case of this name, and `test_a_handler_that_was_running_when_any_thread_opened_a_file_has_not_cut_it`.
