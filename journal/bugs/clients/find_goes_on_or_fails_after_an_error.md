# After one `UnavailableError`, Python's `find` ended as if it had given every file

**Found by.** An independent test of the clients.

**How it showed.** The site paused for longer than the session's time-out, and a loop over `session.find("d")` caught the error and went on. The iterator then ended with no error, after 8,192 of 60,000 files.

**Cause.** `find` returned an `itertools.chain`, which drops its source at the first exception. Below it, a shard's stream ended at its first error, and a page was dropped if the look at its users failed.

**Fix.** `find` returns the native iterator that `list` uses. A shard's stream moves on only once a page is complete, and otherwise asks for it again. The other iterators already carried on or repeated their error.

**Cost.** None.

**Test.** The case of this name.
