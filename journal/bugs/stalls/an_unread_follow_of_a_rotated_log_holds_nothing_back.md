# An unread follower of a rotated log stopped freeing

**Found by.** An independent test of [an earlier fix](../views/a_follow_gives_a_log_between_two_rotations.md).

**How it showed.** A consumer took two bytes of a log in between, and was then busy. With a window of 1 s, another container's deleted data was still there after 75 s.

**Cause.** The follower gave an ended file's bytes while it leased the cut of the latest file, however little was left to read.

**Fix.** Before it gives them, it reads on for about 1 MiB and keeps the items. Only a long read, or one that failed or was dropped, keeps its leases.

**Cost.** That memory, and the first of those items waits for the others.

**Test.** The case of this name.
