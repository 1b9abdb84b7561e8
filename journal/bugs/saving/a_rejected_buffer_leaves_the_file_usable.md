# A buffer that `write` rejects makes the whole file fail

**Found by** an independent test of the Python package. The last release saves the file.

**How it showed.** After a caught `BufferError`, or the `ValueError` for a NumPy column, the next `write` raised and nothing was saved.

**Cause.** `Watched` takes every exception but `TypeError` for a write that was cut short, also one that comes before any byte is taken.

**Fix.** Every kind of file copies a buffer with gaps, as `Session.writer` does, and raises a `TypeError` for what gives no buffer.

**Test.** The case of this name, and `test_a_bad_buffer_leaves_the_file_usable` in `tests/test_python_files.py`.
