# An untraced `writev` append with `O_SYNC` is split

**How it showed.** Two mounts append lines of 1,024 buffers each, and one cannot trace its caller. The lines are mixed.

**Cause.** The kernel sends such a call as several requests. The mount joins them by answering each at once and holding its bytes until the call has ended. With `O_SYNC` the last
answer must wait for the site, and nothing tells which request is the last. So each becomes an append of its own.

**Fix.** None. Write one buffer, or call `fdatasync` in place of `O_SYNC`.

**Test.** `test_an_untraced_append_by_writev_with_o_sync_stays_whole` in `tests/test_known_issues.py`, expected to fail. It is a race, so the mark is not strict.
