# A create beside other threads outlasted its time-out

**Found by.** An independent test of the Python package.

**How it showed.** Threads shared a session, and the site hung. Puts failed at their time-out, while `create` and renames of
directories waited for as long as the outage lasted.

**Cause.** Their last step releases a claim, which waits for all of the session's earlier writes. Nothing looked at that wait's
deadline.

**Fix.** The caller fails at its deadline. The release stays queued, and is told once the writes are settled.

**Test.** The case of this name.
