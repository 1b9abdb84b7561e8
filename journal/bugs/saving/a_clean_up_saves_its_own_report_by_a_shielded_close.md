# A whole report that clean-up code had opened was refused

**Found by** an independent test of the fixes.

**How it showed.** A callback of an `AsyncExitStack` opened and wrote a report after a time-out. Its close under `shield` raised, and saved nothing.

**Cause.** A handler was spared if its exception had been at hand at the opening, and the stack had replaced that exception.

**Fix.** A handler is spared if the file was opened in it. It costs nothing.

**Still open.** If the handler has another task open the file, it seems only to have written a footer, and the close raises. Release 0.7.0 saved that file, and [the halves](a_close_in_a_task_that_a_finally_awaits_saves_nothing.md) too. A task does not know which one made it.

**Test.** The test of this name in `tests/test_python_saving_threads.py`. What is open has `a_clean_up_saves_a_report_that_a_task_has_opened`, expected to fail.
