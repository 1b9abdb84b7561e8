# A recorder of the history checker outlasted its site by many minutes

**Found by.** A full run of the tests.

**How it showed.** `the_promises_hold_when_nodes_crash_around_changes_of_access` was still running after seven minutes. One
recorder logged a failed write every 8 s.

**Cause.** By reading: its site was destroyed as it began a tree of 300 files, and each of those waited out a time-out before it
was even queued.

**Fix.** A recorder that has been told to stop sends nothing behind a failed write of the same action. Such writes count as
failed, as they did.

**Test.** None: it takes a wide tree, one in 200, at the moment of the loss.
