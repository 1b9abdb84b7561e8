# A follower skips a log that comes and goes while it waits

**Found by** a developer, while fixing [a log between two rotations](a_follow_gives_a_log_between_two_rotations.md). It is open.

**How it shows.** The path is missing at two reads in a row, and a log was written and renamed between them. Its line is never given, and there is no error.

**Cause.** A path that is missing at both cuts counts as unchanged, so the follower does not ask for last appends.

**Failed attempt.** `growth` answered that the file was replaced if a new record decided the missing path and `next_run` found a run. That gave the line.
But `no_retained_view_can_tell_that_a_replica_is_pruned` failed: a pruned and an unpruned replica disagreed on whether the follower starts over.
The likely reason is a late write below an end that the follower has had, which `next_run` counts and pruning removes. The model test
also expects no restart between two missing states.

**Test.** The case of this name, which is marked as expected to fail.
