# A change reaches only some names of a hard link

**How it showed.** After Python's plain `append`, or a write through a descriptor that was opened before another mount made the link, the two names have different bytes. No call fails.

**Cause.** The site keeps a file for each name, and the writer sends its change to the names that it knows. A plain call reads nothing, and a mount gathers the names when it opens the file.

**Fix.** None. [Hard links without file ids](../../hard-links.md) has the options and the other cases.

**Test.** `test_a_change_reaches_all_names_of_a_hard_link_or_is_refused` in `tests/test_known_issues.py`, expected to fail.
