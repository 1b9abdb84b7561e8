# A Python file refused a NumPy array of times

**Found by.** An independent test of the fixes for Python files.

**How it showed.** `write` raised `ArgumentTypeError` for `datetime64`, which a local file takes.

**Cause.** The check for buffers with gaps asks for a format, and NumPy has none for times.

**Fix.** Such a value is copied without one.

**Test.** The case of this name.
