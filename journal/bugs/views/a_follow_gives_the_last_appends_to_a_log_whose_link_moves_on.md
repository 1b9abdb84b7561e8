# A follower missed a log's last appends when its link moved on

**Found by.** An independent test of the fixes.

**How it showed.** The link was pointed at a new log while the consumer was busy. The old one's last lines were never given.

**Cause.** The follower looked at the link in a later view than it had read the file in, and dropped its place.

**Fix.** It reads the file first, and looks at the link in the view of that answer. A log that the link led to only between two
looks is skipped, as by `tail -F`.

**Test.** The case of this name.
