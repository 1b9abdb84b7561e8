# A close at the exit saved half a file after `sys.exit(1)`

**Found by.** An independent test of Python's files.

**How it showed.** A program gives `file.close` to `atexit`, writes half, and calls `sys.exit("bad input")`. The half replaced the old file.

**Cause.** While exit handlers run, the status is only on the interpreter's C stack.

**Fix.** Plait wraps `sys.exit`, and attaches an object to its exception. If that is freed while no code of the program runs, the interpreter has handled the exception.
If it is still alive at the exit, its traceback tells. An [earlier trial](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart) raised a subclass
of `SystemExit`, which would fail every test that compares the exception's type.

`raise SystemExit(1)`, `exit(1)`, and a `sys.exit` that was looked up before Plait was imported all pass the wrapper by. After those, [the close waits for the status](a_command_that_returns_1_saves_no_half_at_exit.md).

**Cost.** A whole file that only an exit handler closes is kept and not saved if the program fails, as after a traceback.

**Test.** The test of this name in `tests/test_exits.py`.
