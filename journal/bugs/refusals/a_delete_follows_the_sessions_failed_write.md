# A delete missed the session's failed writes

**Found by** an independent test of the Python client.

**How it showed.** After a `put_many` had raised, a recursive delete succeeded, and about 100 of its files then appeared.
`set_attrs` likewise did nothing.

**Cause.** These calls look first, at a view that has only acknowledged writes, while the failed ones were still queued.

**Fix.** The look before a write first waits until the session's queue is settled, if that holds a write whose caller has gone or
timed out. Other writes are not awaited, so threads that share a session pay nothing. Plain reads do not wait, so a pattern that
fsspec expands can still miss such a file.

**Test.** `tests/faults/refusals/a_delete_follows_the_sessions_failed_write.py`.
