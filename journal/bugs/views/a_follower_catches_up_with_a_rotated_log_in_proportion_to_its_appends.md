# A follower took quadratic time to catch up with a rotated log

**Found by.** An independent test of the fixes.

**How it showed.** 360,000 last appends took 18.8 s in a debug build, against 3.6 s before the rotation.

**Cause.** Each page read all records from the newest down to its own.

**Fix.** [The old file is folded once](a_follow_gives_the_last_writes_of_a_job_that_redirects_its_output.md), and its summary
finds each page. It is folded again if readers of the new file push that summary out.

**Test.** The test of this name in the index, which counts rows.
