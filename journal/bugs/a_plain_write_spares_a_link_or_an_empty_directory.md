# A plain put or append replaces a link or an empty directory

**Found by** a review of the manual, which states it as a limit.

**How it showed.** Python's `put` and `append` at such a name succeed, and leave a file there. The link's target keeps its old bytes.

**Cause.** They read nothing first, which lets them go on at a site that cannot be read.

**Fix.** None yet. [Links and kinds](../links-and-kinds.md) has the designs that were turned down.

**Test.** `test_a_plain_write_spares_a_link_or_an_empty_directory` in `tests/test_known_issues.py`, expected to fail.
