# A close from a weak reference's callback drops its file

**Open.** **Found by** an independent test of the fixes.

**How it shows.** An object in a cycle is collected, and its `weakref.ref` callback closes a whole file. The old file stays, with a warning,
and the process exits with 1.

**Cause.** [A close under the collector](a_compressed_arrow_stream_that_a_crash_drops_leaves_the_old_file.md) counts as a drop, since a compiled destructor shows
no other sign. Only `weakref.finalize` has a frame to know it by.

**Why it is open.** The callback's frame stands at a call of `close`, but so may any frame that the collector interrupts. Trusting that would
now and then save half a file in silence, where this fails aloud. Nothing was built.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.
