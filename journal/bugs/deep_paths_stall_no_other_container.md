# A thousand deep paths stall other containers

**Found by** an independent test of limits.

**How it showed.** One `put_many` stored 1,000 files of one byte, each about 2,000 directories deep. Calls in another container took from 4 s to over 10 s, or failed. Nodes grew to about 1 GiB, and the files took 1 GB of disk. Equally long paths of 17 levels did no harm.

**Cause.** From reading the code, not confirmed: a batch's reader makes a stand-in for each directory that the batch leaves unnamed (`stand_in`). Limits count only bytes on the wire, so one batch turns into about a million entries at once.

**Fix.** None yet. Left to try: slow or refuse such puts.

**Test.** `tests/faults/access/deep_paths_stall_no_other_container.py`, which is expected to fail.
