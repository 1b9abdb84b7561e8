# A close that only cleaned up saved half a file

**Found by** an independent test of the Python package.

**How it showed.** Half a file replaced the old one after `getattr(f, "closed")` in an `except` block, and on Python 3.14 after
`with f:` there. It also did after `await asyncio.to_thread(f.close)` in a `finally`, and when pyarrow's destructor closed a
compressed stream.

**Cause.** Any call with arguments that read `closed` passed for a write. The end of a `with` was recognised by 3.11's number of
arguments. Neither another thread's exception nor a destructor was seen.

**Fix.** A look at `closed` counts only under a call that is named `write`, `print` or the like; Plait's own text wrappers write
through, and need no such sign. A close from a step that can only drop objects counts as a drop. On a Python that the tests have
not run on, any close beside an exception saves nothing and raises, which also refuses a good write in an `except` block.

With `to_thread` the exception lives in a suspended coroutine, and nothing public leads from the worker thread to that. But
`file.close` is looked up in the handler, so that look-up takes the exception along. Refusing every close on another thread than the
writes' would have refused all good `to_thread` writes. A close that the other thread looks up itself has
[a fix of its own](a_close_in_another_threads_own_code_saves_nothing.md). So has
[a destructor that runs as a function returns](a_compressed_arrow_stream_that_a_crash_drops_leaves_the_old_file.md).

**Test.** The case of this name with its variant `hard`, and `tests/test_python_saving.py`.
