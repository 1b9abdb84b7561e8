# The side of a site that had appended was a file that never existed

**Found by.** An independent test of history.

**How it showed.** `--side` gave the append on a version of a week before.

**Cause.** Appends did not say what they had seen, so an older record spoke for them.

**Fix.** Every record says it, and a side whose record cannot fails.

**Cost.** About 25 bytes for each append, delete and change of attributes at three sites.

**Test.** tests/faults/history/a_side_that_appended_has_what_its_site_had_seen.py
