# A close on a thread of no pool saves half a file

**Found by.** A review of the fix for thread pools.

**How it showed.** A `finally` had a bare thread run `lambda: file.close()`, and the half-written file replaced the old one.

**Cause.** That thread has no exception, and nothing says whom it runs for.

**Fix.** None. [The fix for pools](a_close_that_an_async_stack_hands_to_a_thread_saves_nothing.md) wraps the call that hands the
work on. AnyIO, Trio and a program's own queues each have another.

What is left has no fix: see [the proof and the attempts to refute it](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart).

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `test_a_close_in_a_bare_threads_own_code_saves_what_was_written` asserts that.
