# A thousand deep paths stall other containers

**Found by** an independent test of limits.

**How it showed.** One `put_many` stored 1,000 files of one byte, each about 2,000 directories deep. Calls in another container took from 4 s to over 10 s, or failed. Nodes grew to about 1 GiB, and the files took 1 GB of disk. Equally long paths of 17 levels did no harm.

**Cause.** A batch's reader makes a stand-in for each directory that the batch leaves unnamed (`stand_in`). Limits count only bytes on the wire, so two million entries arrive at once.

**Fix.** A home node paces each container's writes, at 8 µs for every new deep directory past the 16 nearest. Other writes do not wait, unless they are behind such a one in their session. The case's puts now take about 15 s. One operation is never split, so a transaction or rename with many such paths still arrives at once.

**Test.** `tests/faults/access/deep_paths_stall_no_other_container.py`.
