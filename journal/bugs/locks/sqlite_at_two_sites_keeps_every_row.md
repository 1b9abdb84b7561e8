# SQLite is not safe at two sites

**Open.** The argument below was taken to show that no fix exists. [One is left to try](../../no-fix.md#sqlite-at-two-sites).

**How it shows.** Two sites each commit a row to one database. Afterwards it has one of them, or is corrupt.

**Cause.** Locks hold within a site, and both commits rewrite the same pages.

**Proof.** During a partition a site cannot tell whether the other is writing the database. If the other is not, the promise that local writes go on makes it take the commit. So it also takes it if the other is.
Each commit then sets the same bytes to its own values, and no order of the two writes gives a page with both rows. Only SQLite could merge them.
`plait conflicts` lists the file, and history has each side.

**Test.** The test of this name in `tests/test_known_mount_issues.py`, expected to fail.
