# A snapshot's name came to mean another site's snapshot

**Found by.** An independent test of views.

**How it showed.** Two sites made one name during a partition. One creator then read the other's bytes by it, and the other's
delete removed both.

**Cause.** The name opened the oldest, and deleted all.

**Fix.** While a name means several, all are listed as `NAME~ID`. A session that made one opens and deletes its own by the bare
name, and others get an error with the full names. Refusing everyone was tried first, and broke a creator's use of the name that
it had just been given.

**Test.** `tests/faults/views/a_snapshots_name_keeps_its_meaning.py`.
