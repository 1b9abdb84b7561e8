# A crash published half of a compressed Arrow stream

**Found by.** An independent test of the clients.

**How it showed.** A job opened `x.csv.gz` through pyarrow without `with`, and died of an exception. The old file was replaced by
the first half.

**Cause.** Arrow's destructor calls `close`. At the interpreter's end no frame and no exception is left to tell by.

**Fix.** A close from no Python code while the interpreter ends counts as dropping the file. So does one that the garbage
collector makes, except through `weakref.finalize`.

Still open: a destructor under an ordinary call looks like a wanted `close` by compiled code, and saves. Counting it as a drop
when a Python function returns was built and undone: it [lost whole files](a_with_block_saves_what_a_helper_wrote_through_arrow.md).

What is left has no fix: see [the proof and the attempts to refute it](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart).

**Test.** The case of this name, and `test_a_compiled_wrapper_that_is_dropped_saves_nothing`. The case with `pool`, and
`test_a_compiled_wrapper_that_compiled_code_drops_saves_nothing`, are expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `a_compressed_arrow_stream_that_a_crash_drops_leaves_the_old_file` asserts that.
