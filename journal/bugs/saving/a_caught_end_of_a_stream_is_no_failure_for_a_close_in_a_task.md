# A close under `wait_for` refused a whole file at a stream's end

**Found by** an independent test of the clients.

**How it showed.** In `except StopAsyncIteration`, the close raised and saved nothing.

**Cause.** [An earlier fix](a_close_in_a_task_that_a_finally_awaits_saves_nothing.md) took every handler of a waiting task for a failure, since no attribute has its exception.

**Fix.** `gc.get_referents` lists that exception, so the end of a stream is told apart. It is one more thing to check for each new release of Python.

**Test.** The case of this name, and `test_a_waiting_tasks_exception_decides_a_close_in_another`.
