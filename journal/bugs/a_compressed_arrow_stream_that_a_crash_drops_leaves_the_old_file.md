# A crash published half of a compressed Arrow stream

**Found by.** An independent test of the clients.

**How it showed.** A job opened `x.csv.gz` through pyarrow without `with`, and died of an exception. The old file was replaced by
the first half.

**Cause.** Arrow's destructor calls `close`. At the interpreter's end no frame and no exception is left to tell by.

**Fix.** A close from no Python code while the interpreter ends counts as dropping the file. So does one that the garbage
collector makes, except through `weakref.finalize`, and one under the call of a Python function that has no frame any more: that
function is letting go of its variables. The function is found by its dotted name, without running code. Going by the name alone
would drop whole files that libraries close. Before Python 3.13, reading a local name keeps the caller's variables until it returns.

Still open: a destructor under any other call, such as `Job().run()`, `jobs[0]()` or `streams.clear()`, looks like a wanted `close`
by compiled code, and saves. Keeping the opener's frames alive would stop some of those, but delays all their other destructors.

**Test.** The case of this name, with `pool`, and `test_a_compiled_wrapper_that_is_dropped_saves_nothing`. In
`tests/test_known_issues.py`, `test_a_compiled_wrapper_that_compiled_code_drops_saves_nothing` is expected to fail.
