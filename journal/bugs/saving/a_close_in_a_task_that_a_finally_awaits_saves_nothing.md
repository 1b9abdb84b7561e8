# A close under `shield` or `gather` saved half a file

**Found by.** An independent test of the clients.

**How it showed.** A coroutine failed halfway, and its `finally` awaited `asyncio.shield(output.aclose())`. The half replaced the old file, with no warning.

**Cause.** The close ran in a task of its own, which cannot see a suspended coroutine's exception.

**Fix.** A file remembers the task that last wrote to it, or its opener once that one has ended. If that task waits in a handler, in a coroutine that has used the file,
a close from elsewhere saves nothing and raises. Wrapping the making of tasks, as is done for pools, would have kept the exception for the task's whole life.

**Cost.** A whole file fails too if its writer has left it to a background task and waits in an unrelated handler just then.

**Test.** The case of this name, and `test_a_close_in_another_task_saves_only_a_good_write`.
