# A new disk made a misplaced file vanish from `plait lost`, and the next destroyed it

**Found by.** An independent test of the operator's tools.

**How it showed.** One of the two holders of a misplaced file got an empty disk while the other was down. The other came back, and `health --strict` passed. But the file had only one copy, and in some runs `plait lost` through two of the three nodes left it out and exited 0. The second holder then got an empty disk, as that check allows, and the file was on no disk. An acknowledged write must show or be in `plait lost`, and a node must refill from an empty disk. It failed in 4 of 4 runs, and in 0 of 2 when the other holder stayed up. In one run at a site of two nodes that restarted together with one empty disk, `plait lost` through that node listed 3 of 6 files.

**Cause.** The new disk fetches the batch from another site, which has it without the file. [Nothing marks such a copy](misplaced_files_outlast_a_repair_from_another_site.md), so the site counts it, and an index replica that is built from it lacks the record. Only `drain` and `remove` allow for that, and `health` does not.

**Fix.** An emptied batch shows by the zeros that pad its index, so no format changes. Its own site drops such a batch, and index entries that were made from one, while another of its nodes holds the range or has yet to report.

**Cost.** While both holders of such a batch are down, no new index replica at that site completes. Removing them ends the wait.

**Test.** `tests/faults/placement/misplaced_files_outlast_one_new_disk_after_another.py`.
