# A plain put or append replaces a link or an empty directory

**Found by** a review of the manual, which states it as a limit.

**How it showed.** Python's `put` and `append` at such a name succeed, and leave a file there. The link's target keeps its old bytes.

**Cause.** They read nothing first, which lets them go on at a site that cannot be read.

**Fix.** None. A write that looked first would fail where two machines acknowledge but the index is out of reach, which the guarantees rule out. One that
looked only when it could would have two meanings. [Links and kinds](../links-and-kinds.md) has the designs for the index that were turned down.

**Test.** `test_a_plain_write_spares_a_link_or_an_empty_directory` in `tests/test_known_issues.py`, expected to fail.
