# A rename that is held up ends at two paths

**Found by** an independent test of the core.

**How it showed.** A node stored a rename and could not copy it for 11 s, while the renamer was stopped. Another job renamed the same task, and both renames took effect.

**Cause.** Voters ended a silent claim without asking its node about writes that were on their way. They did that only for locks on files.

**Fix.** A claim's want now tells the voters its home node, and a number that stands for all writes that will not ask. If the claim runs out, or its session has given up on a write, the next holder waits until that node has sealed those.

It does not wait for a node that is down. A job usually writes through the node on its own machine, so one dead machine would block names until an operator came. Such a node [discards the rename](../../stale-writes.md) instead, as `stale_writes/a_rename_at_a_paused_node_leaves_its_file_at_one_path` shows. It can still show later if the node's partner fails too.

**Cost.** No more messages while claims end in order. The next holder after a dead one waits for one more read barrier.

**Test.** `tests/faults/renames/k57_a_file_that_two_jobs_rename_ends_at_one_path.py`.
In the simulator, `the_next_holder_of_a_name_sees_a_rename_that_was_held_up_at_a_node_in_reach`.
