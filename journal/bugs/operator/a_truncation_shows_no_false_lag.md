# A truncation made `remote_age` report a late write

**Found by** an independent test of the fix for [a late put](../stalls/a_late_put_brings_back_no_freed_append.md). No release had it.

**How it showed.** With a window of 10 s, one `truncate -s 0` in a mount added 42 s to `plait_stage_seconds_sum{stage="remote_age"}` at the other site of an idle cluster.

**Cause.** A node stores a truncation's second copy after the window, under the time of the first. The metric took a batch's age from its first chunk.

**Fix.** The metric passes over such copies.

**Test.** The case of this name.
