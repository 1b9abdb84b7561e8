# A slow mount's synced append is erased by an earlier `O_TRUNC`

**Found by** a reading of [the earlier fix](a_synced_append_outlasts_the_truncation_before_it.md).

**How it showed.** A mount whose every answer was held back appended a line after another mount had emptied the log.

**Cause.** An appender reads nothing first, so only its stamp orders it. Its estimate of the site's clock is behind by its quickest answer.

**A first fix** asked for the site's clock before an append, if the session's lag could be over 0.5 ms. But the nodes' own estimates lag too: on a busy machine, stamps were up to 14 ms behind.
`mount/a_synced_append_outlasts_a_truncation_whose_stamp_is_ahead` still lost 2 lines of 100.

**Fix.** Before it stamps an append, the mount asks the name's voters what others have closed, as an `open` does. A read lease saves that. If they are silent for 2 s, the append goes by the clock. So do mounts with `--no-close-to-open`, which keep the first fix.

**Cost.** Without a lease, each batch of appends takes a round trip for each file, and waits until others' closed writes to it are published.

**Test.** `tests/faults/saving/a_slow_mounts_append_outlasts_the_truncation_before_it.py`.
