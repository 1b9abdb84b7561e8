# After one `UnavailableError`, Python's `find` ended as if it had given every file

**Found by.** an independent test of the clients.

**How it showed.** Each iterator reads one cut, and `UnavailableError` leaves the session usable. The site paused for longer than the session's time-out, and a loop over `session.find("d")` caught the error and went on.
The iterator then ended with no error, after 8,192 of 60,000 files. That showed in 3 of 3 runs. The same loop over `list` gave all files in 2 of 2.

**Cause.** `find` in python/plait/_search.py returns an `itertools.chain`, which drops its source for good at the first exception. By reading, Ctrl-C does the same, and a shard's stream in `search_pages`
(crates/client/src/search.rs) also ends at its first error while the others go on. The other iterators carry on, or repeat the error.

**Fix.** Open. Not tried. After any exception, call `find` again.

**Test.** The case of this name.
