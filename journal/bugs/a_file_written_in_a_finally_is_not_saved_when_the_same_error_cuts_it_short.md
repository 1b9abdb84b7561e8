# A `with` in a `finally` saved half a file

**Found by.** An independent test of the clients.

**How it showed.** `Future.result` raised the passing exception again inside the block, and the half replaced the old file.

**Cause.** An exception that was passing when the file was opened was never taken for its failure.

**Fix.** It is, once its traceback has changed.

**Test.** The case of this name.
