# A report that was written through a wrapper in a pool was dropped

**Found by** an independent test of the fixes.

**How it showed.** An `except` block gave the `write` and then the `close` of an `io` wrapper to `to_thread`. The old file stayed, and nothing warned.

**Cause.** The wrapper only buffered the write. Its flush had stood in for that until [an earlier fix](a_wrappers_close_in_a_pool_saves_no_half.md).

**Fix.** The pool's `submit` marks a compiled `write` as it does a `close`. It costs nothing outside handlers.

**Test.** The case of this name.
