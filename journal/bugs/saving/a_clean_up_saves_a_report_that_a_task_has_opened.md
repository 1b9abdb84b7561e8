# A whole file is refused if a handler has it opened or written in another task

**How it shows.** A `finally` opens a report under `asyncio.shield`, writes it, and closes it under `shield`. `close` raises. So it does if an `except` block has
the file written in one task and closed in another.

**Cause.** A new task does not inherit its creator's exception, and a suspended task's is not among `sys._current_exceptions`. So the opening cannot see that the
exception came first. A file that was opened just before the failure, and gets only a footer from the `finally`, makes the same calls, and must not be saved.

**Fix.** Only a person can decide, so the close raises and the bytes are kept for `plait lost`. Asking every task of the loop at each opening would date the exception,
at a cost that grows with the square of the number of tasks. It was not built.

**Test.** The two tests of a report and a task in `tests/test_unsaved_files.py`.
