# After `clear-history`, the past denied a directory

**Found by.** An independent test of history.

**How it showed.** The only file of a directory was deleted and cleared. As of before the delete, `ls` of its parent lacked the directory and `stat` found none, where both should have failed as expired.

**Cause.** A listing was checked against the clearings one level down, and a stat against none. But a directory without a record exists through files at any depth.

**Fix.** The home node checks the merged answer. If that lacks a name below which history was cleared for that time, the read fails as expired. Failing all reads above a cleared path would have been simpler, and would have ended `ls` of the container's top after any clearing.

**Cost.** Such a read also fails for a time before the directory began.

**Test.** `tests/faults/history/a_past_listing_lacks_no_directory_after_clear_history.py`.
