# A `with` in a `finally` saved half a file

**Found by.** An independent test of the clients.

**How it showed.** `Future.result` raised the passing exception again inside the block, and the half replaced the old file.

**Cause.** An exception that was passing when the file was opened was never taken for its failure.

**Fix.** It is, once its traceback has changed and it leaves a `with` block. A `close` in an inner `finally` still saves the half.

**Test.** The case of this name.
