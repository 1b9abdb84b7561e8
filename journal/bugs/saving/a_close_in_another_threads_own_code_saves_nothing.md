# A close in a pool's thread saved half a file

**Found by.** An independent test of the Python package.

**How it showed.** `await to_thread(lambda: file.close())` in a `finally` replaced the old file with a half-written one.

**Cause.** An exception belongs to its thread. Only a look-up of `close` or `open` in the handler took it along, so each other way
to name the call was a bug of its own.

**Fix.** One rule: a call that is submitted to a `ThreadPoolExecutor` runs for the exception that its submitter was handling, and
`to_thread` and `run_in_executor` submit too. That holds for opening, writing and closing. It concerns only the files that are
open at the submission, so a long job that a handler starts refuses no later file. The cost is a wrapper around the standard
library's `submit`, which walks the caller's stack. Following the worker's future back to the waiting coroutine was turned down:
that may not have been suspended yet.

No rule covers every thread. Take a worker that closes the files which it gets from a queue.
One program queues a whole file, and then fails. Another fails, and queues half a file in its `finally`. If both handlers have
ended when the worker wakes, the file has seen the same calls, and the process is in the same state. Refusing both would refuse
every good close on such a thread. So for AnyIO, Trio and bare threads, only the look-up takes the exception along.

**Test.** `test_a_close_in_another_threads_own_code_saves_nothing` and the two after it in `tests/test_python_saving_threads.py`.
