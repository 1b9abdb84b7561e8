# A forked child's writes to an open fsspec file vanished

**Found by.** An independent test of the clients.

**How it showed.** Workers wrote and flushed with no error, and the parent saved the file without their lines.

**Cause.** The writes only filled the child's copy of a buffer.

**Fix.** They raise `ClosedError`.

**Test.** The case of this name.
