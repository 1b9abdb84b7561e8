# A close at the exit saves half a file after `sys.exit(1)`

**How it shows.** A program gives `file.close` to `atexit`, writes half, and calls `sys.exit("bad input")`. The half replaces the old file.

**Cause.** While exit handlers run, the status is only on the interpreter's C stack.

**Fix.** None exists: see [the proof and the attempts to refute it](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart).

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.
