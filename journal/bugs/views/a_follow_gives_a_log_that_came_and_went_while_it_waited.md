# A follower skipped a log that came and went while it waited

**Found by** a developer, while fixing [a log between two rotations](a_follow_gives_a_log_between_two_rotations.md).

**How it showed.** The path was missing at two reads in a row, and a log was written and renamed between them. Its line was never given, and there was no error.

**Cause.** A path that was missing at both cuts counted as unchanged, so the follower did not ask for last appends.

**Failed attempt.** `growth` answered that the file was replaced if a new record decided the missing path and `next_run` found a run. That gave the line,
but a pruned and an unpruned replica disagreed on whether the follower starts over. A delete that hid nothing is not the floor of its version until
pruning has passed it, so only the unpruned replica counted a late write below it.

**Fix.** One rule, which also ends [the rotated log beside another site's line](a_follow_gives_a_rotated_log_beside_another_sites_line.md): the follower asks
for last appends whenever a new delete or rename has taken new writes, whatever became of its own file. The search stops at any delete that the follower has had.

**Test.** The case of this name, and `a_follower_gets_the_appends_of_ended_files_though_its_own_file_stays` in the index, which tries every history of five steps.
