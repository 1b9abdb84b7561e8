# A close under `shield` saved half a file in six more forms

**Found by** an independent test of the clients.

**How it showed.** The `finally` was in an asynchronous generator, or in a fallback that an `except` block had called. The file was opened or last written in `to_thread`. A sibling under `gather` wrote last, or the clean-up wrote a footer.

**Cause.** [The first fix](a_close_in_a_task_that_a_finally_awaits_saves_nothing.md) asked one task, followed only coroutines, and gave up if any exception was at hand at the opening.

**Fix.** A call that a task gives to a pool counts as that task's. A close by any but the last writer asks that one, through generators too, and spares only the handlers in which the file was opened.

**Cost.** Each `submit` from a task walks its stack.

**Still open.** The footer and the sibling. Each does just what a task does that is given a file to finish while its opener handles something else, and that file is whole.
Asking the opener too was built. It mended the sibling, and refused those whole files, so it was undone. Nor is anybody asked if the opening and the writes all had tasks that have ended.

What is left has no fix: see [the proof and the attempts to refute it](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart).

**Test.** The case of this name. With `footer`, `sibling` or `all-in-tasks` it is expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `a_shielded_close_saves_no_half_whoever_wrote_last` asserts that.
