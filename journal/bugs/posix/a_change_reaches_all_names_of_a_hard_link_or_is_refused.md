# A change reaches only some names of a hard link

**How it showed.** After Python's plain `append`, or a write through a descriptor that was opened before another mount made the link, the two names have different bytes. No call fails.

**Cause.** The site keeps a file for each name, and the writer sends its change to the names that it knows. A plain call reads nothing, and a mount gathers the names when it opens the file.

**Fix.** The mount catches the new name up by `fsync` or `close`. For the plain call there is [none](../../hard-links.md#the-rest-needs-file-ids).

**Test.** `test_a_busy_writer_reaches_the_links_that_another_mount_makes_meanwhile`, and the test of this name in `tests/test_known_issues.py`, which is expected to fail.
