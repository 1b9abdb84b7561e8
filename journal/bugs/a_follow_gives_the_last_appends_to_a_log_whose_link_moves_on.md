# A follower misses a log's last appends when its link moves on

**Found by.** An independent test of the fixes.

**How it showed.** The link was pointed at a new log while the consumer was busy. The old one's last lines were never given.

**Cause.** `Follow::look` drops its place with no last read of the old path.

**Fix.** None yet. Left to try: one more step at the old path before it moves.

**Test.** The case of this name, which is expected to fail.
