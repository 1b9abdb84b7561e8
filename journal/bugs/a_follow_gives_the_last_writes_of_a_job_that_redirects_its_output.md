# A follower misses the last lines of `job > log`

**Found by.** An independent test of the fixes.

**How it showed.** The log was renamed, removed or emptied by the next `>`, and its last line was never given.

**Cause.** [The last appends](a_follow_gives_the_last_appends_to_a_rotated_log.md) leave out writes at an offset, and what a
truncation took.

**Fix.** None yet. Left to try: replay the old file up to its end, as `gains` does. That would also end a quadratic cost: each
page reads all later records, so 900,000 last appends took 65 s.

**Test.** The case of this name, which is expected to fail.
