# An append near the largest size was cut short

**Found by** an independent test of the mount.

**How it showed.** Ten bytes were appended to a sparse file 4 bytes short of 2^60. All calls succeeded, and 4 bytes were kept.

**Cause.** An append reads nothing, so it cannot be refused for the file's size, and the index cut every file at 2^60.

**Fix.** Offsets and truncations still stop at 2^60, but the index keeps appends up to 2^62, which real bytes cannot reach.
Renaming or copying such a file fails with the limit's message.

**Test.** `tests/faults/refusals/an_append_at_the_size_limit_is_kept_or_refused.py`.
