# Two sites corrupted one SQLite database

**How it showed.** Two sites each committed a row to one database. Afterwards it had one of them, or was corrupt. Two that each created it mixed their pages.

**Cause.** Locks hold within a site, and both commits rewrite the same pages. No order of the two writes gives a page with both rows.

**Fix.** [One site writes a database](../../databases.md), and the others are refused. This was long taken to have no fix, on the ground that a site that is cut off must take every commit.

**Test.** `tests/test_databases_at_two_sites.py`.
