# A session's `mkdir` succeeds at a file whose put has returned, and makes nothing

**Found by** an independent test of [the wait before an exclusive creation](../locks/an_exclusive_create_spares_a_plain_write_that_has_returned.md).

**How it showed.** One session's plain `put` returned, and another at that site called `mkdir` with the same name. That succeeded in 39 or 40 of 40 tries, and the path stayed a file. Once the put is published, it fails.
A mount's and fsspec's `mkdir` fail in both cases. In 0.12.0 the directory replaced the file.

**The promise.** `mkdir` makes a directory (docs/python.md), and of all programs that make one name, the losers get `EEXIST` (docs/locks.md).

**Cause.** `make_dir` does not wait for what the site has acknowledged, so its look misses the put. Its record then spares the file, and nothing tells the caller.

**Fix.** It waits for that first, as a mount's does.

**Cost.** Each call asks every node of the site once.

**Test.** The case of this name.
