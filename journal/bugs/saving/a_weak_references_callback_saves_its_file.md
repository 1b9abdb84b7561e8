# A close from a weak reference's callback dropped its file

**Found by** an independent test of the fixes.

**How it showed.** An object in a cycle is collected, and its `weakref.ref` callback closes a whole file. The old file stays, with a warning,
and the process exits with 1.

**Cause.** [A close under the collector](a_compressed_arrow_stream_that_a_crash_drops_leaves_the_old_file.md) counts as a drop, since a compiled destructor shows
no other sign. Only `weakref.finalize` has a frame to know it by.

**Fix.** A compiled callback of the collector notes which frame each collection interrupts. A close from any frame above that one comes from code that the
collector has called, and is meant, unless that code is itself a `close` or a `__del__`. The special case for `weakref.finalize` is deleted.

**Test.** The test of this name in `tests/test_python_saving.py`.
