# A follower skipped a rotated log if another site kept the path in being

**Found by** an independent test.

**How it showed.** Two sites appended to one log, and one of them rotated it. A follower at the other was never given the rotated lines, and got no error.

**Cause.** The appends and the rename that took them arrived between the same two cuts, and the rename left what the follower had seen. The counts of
writes agreed, so the file passed for one that had only grown.

**Fix.** [The rule](a_follow_gives_a_log_that_came_and_went_while_it_waited.md) for a log that comes and goes.

**Cost.** The follower starts over on a file that has itself only grown, so it gets those lines again after a restart.

**Test.** The case of this name.
