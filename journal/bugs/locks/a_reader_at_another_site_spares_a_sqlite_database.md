# A `SELECT` at another site corrupted a SQLite database

**How it showed.** One site wrote a database, and another only read it. 33 of 150 committed rows went.

**Cause.** The reader saw no lock, took the live journal for a crashed one, and rolled it back.

**Fix.** [Only the database's home grants write locks](../../databases.md), and a reader elsewhere gets a committed state or an error.

**Test.** The case of this name.
