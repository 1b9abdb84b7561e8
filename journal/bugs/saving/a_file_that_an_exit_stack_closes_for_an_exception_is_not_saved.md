# An `ExitStack` saved half a file, and could drop a whole one

**Found by.** An independent test of the clients; the second half by reading.

**How it showed.** A checked subprocess failed in its exit, and the stack then closed a text file, which replaced the old one. If
an inner entry swallowed an exception, the file was not saved and nothing was raised.

**Cause.** A close went by `sys.exception()`. The stack keeps its own account of what is passing, and wrappers drop the arguments
of `__exit__`.

**Fix.** A close below a stack's exit goes by the stack's exception, which it reads from that frame. So it holds for any wrapper
and for callbacks.

**Test.** The case of this name, and `test_an_exit_stack_saves_unless_an_exception_leaves_it` in `tests/test_python_saving.py`.
