# A hung machine's rename brought back freed writes

**Found by** an independent test of the core.

**How it showed.** A job and its node hung past the retention window, with a rename of an empty log on its way. Others appended to the log through open files, and deleted it.
When the node went on, the appends came back as a late file whose bytes were freed: reads timed out, and flushes failed in every container.
If some replicas had pruned the appends, [one cut listed different files](../stale_writes/one_cut_lists_the_same_files_after_a_hung_machines_rename.md).

**Cause.** A record was late only by the blocks that it named, and was let in if those were there. But a rename also uncovers the writes that it missed.

**Fix.** Whatever takes something from a path borrows, with blocks or without, so it is acknowledged only once a later batch has [cleared](../stalls/paused_node_leaves_no_stuck_record.md) it.
One that is not cleared and not shown anywhere is given up, wherever its bytes are, once the floor or the site's promise has passed its claim or its stamp.
The index names no bytes for the late files of an abandoned rename, nor for the overwrites or clearings that it would have undone.

The stamp counts because a rename of fresh blocks states only their places, which may all lie above the floor. Stating the view every time would be exact, but stores a cut with each
commit by rename: 26 KB at 1,000 nodes. So a rename still gets in if the floor has passed none of its blocks, and its clock was ahead of all that the floor has.

**Cost.** A rename of empty files or directories, a delete of a late file and the end of a move between containers take two syncs in a row, and store their view.

**Test.** `floor::overtaken` in the simulator. Three older tests there expected an unacknowledged rename to wait for its bytes. They now expect that of a copy, and each has a twin in which the rename is given up.
