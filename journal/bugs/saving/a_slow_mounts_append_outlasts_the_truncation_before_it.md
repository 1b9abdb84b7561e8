# A slow mount's synced append is erased by an earlier `O_TRUNC`

**Found by** a reading of [the earlier fix](a_synced_append_outlasts_the_truncation_before_it.md).

**How it showed.** A mount whose every answer was held back appended a line after another mount had emptied the log.

**Cause.** An appender reads nothing first, so only its stamp orders it. Its estimate of the site's clock is behind by its quickest answer.

**Fix.** A session keeps a bound on that lag. If it is over 0.5 ms, the mount asks for the site's clock before it stamps an append. A jump of the site's clock can still misplace an append for half a second.

**Cost.** One round trip before each batch of appends, in such a mount only.

**Test.** `tests/faults/saving/a_slow_mounts_append_outlasts_the_truncation_before_it.py`.
