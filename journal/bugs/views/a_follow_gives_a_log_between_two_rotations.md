# A follower skipped the log between two rotations

**Found by.** An independent test of the clients.

**How it showed.** A log was renamed, deleted or truncated twice between two reads, well within the window. The middle log's line was
never given, and there was no error.

**Cause.** The search for [the last appends](a_follow_gives_the_last_appends_to_a_rotated_log.md) stopped at the first end.

**Fix.** The index splits the new records into runs of writes that only extend a file, and the cursor goes from run to run. A write is given
if the later cut's file no longer has it, so one that a rename left behind is given once. The cursor tells the follower where another file
begins, which changes the wire format. Any run but the first needs an append, so a follower of a file that is only put or rewritten
still skips to its latest version. That includes the whole output of a `job > log` in between, which looks like any other rewrite.

**Cost.** Each file in between takes a round trip and a read of the path's later records, so the index's work grows with the square of the
number of rotations that a follower has missed. One that is slower than its log now falls behind, and after a window fails once as expired.

**Test.** The case of this name. In the index, `a_follower_gets_each_append_once_however_many_files_have_ended` tries every history of five steps.
