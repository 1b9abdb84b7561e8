# After fsspec's `cp` replaced an input, `make` kept the stale result

**Found by.** An independent test of whole workflows.

**How it showed.** The copy had its source's old mtime, so `make` took the result for up to date. On fsspec's local file system it builds again.

**Cause.** fsspec's copies used the session's `copy`, which keeps the mtime as `plait cp` does.

**Fix.** Their puts carry no mtime, and so have their own time: alone, in a batch, and between containers. Moves, `Session.copy` and `plait cp` keep the mtime.

**Cost.** None.

**Test.** The case of this name, and `test_a_copy_is_dated_now_and_a_move_is_not`.
