# A follower missed the last lines of `job > log`

**Found by.** An independent test of the fixes.

**How it showed.** The log was renamed, removed or emptied by the next `>`, and its last line was never given.

**Cause.** [The last appends](a_follow_gives_the_last_appends_to_a_rotated_log.md) were found by rules of their own, which left
out writes at an offset, and what a truncation took.

**Fix.** The index folds the old file up to the last write that only extended it, and gives its gains as for a live file. The
cursor carries that write's key, which changes the wire format.

**Test.** The case of this name, and `a_follower_gets_what_a_file_gained_before_it_ended` in the index.
