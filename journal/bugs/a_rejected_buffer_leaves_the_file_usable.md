# A buffer that `write` rejects makes the whole file fail

**Found by** an independent test of the Python package. The last release saves the file.

**How it showed.** After a caught `BufferError`, or the `ValueError` for a NumPy column, the next `write` raised and nothing was saved.

**Cause.** `Watched` takes every exception but `TypeError` for a write that was cut short, also one that comes before any byte is taken.

**Fix.** None yet. `write` could copy such a buffer, or check it before the watched part.

**Test.** The case of this name, which still fails.
