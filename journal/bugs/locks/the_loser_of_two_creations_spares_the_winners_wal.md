# The loser of two creations can remove the winner's WAL

**Open.**

**How it shows.** In a partition two sites each create one SQLite database in WAL mode. The loser closes its own, or opens it again, while the winner has commits that are only in its WAL. Once the sites meet, those are gone from the database.

**Cause.** [The database has one winner](../../databases.md), but `db-wal` is a file of its own, where the later put or delete wins.

**Left to try.** Let the put and the removal of such a file name the database's beginning, and be void once that has lost.

**Test.** The test of this name in `tests/test_databases_at_two_sites.py`, expected to fail.
