# A slow follower fell behind a status file

**Found by.** An independent test of [an earlier fix](../views/a_follow_gives_a_log_between_two_rotations.md).

**How it showed.** A file was rewritten 20 times a second by a put and an append. A follower that was read every 0.2 s fell 18 s behind, or failed as expired.

**Cause.** Every file in between that had an append was owed to the follower.

**Fix.** A put of some bytes, with only appends up to the next put, is a version and is skipped, as in 0.7.0. A file that began empty, or was renamed,
deleted or truncated, is still a log.

**Cost.** A log that is rotated by a put of its heading looks the same, so one that came and went between two reads is skipped with its appends.
A status file that is emptied and then appended to looks like a log, so a slow follower still falls behind it.

**Test.** The case of this name, and `a_follower_gets_each_append_once_however_many_files_have_ended` in the index.
