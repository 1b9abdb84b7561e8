# A compressed Arrow stream that compiled code drops is saved

**Found by.** A review of [the fix for other drops](a_compressed_arrow_stream_that_a_crash_drops_leaves_the_old_file.md).

**How it showed.** `streams.clear()` let go of an unclosed stream, and its half replaced the old file.

**Cause.** Arrow's destructor calls `close` just as a wanted close by compiled code does.

**Fix.** None.

What is left has no fix: see [the proof and the attempts to refute it](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart).

**Test.** The test of this name in `tests/test_known_issues.py`, which is expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `test_a_dropped_arrow_stream_saves_what_was_written` asserts that.
