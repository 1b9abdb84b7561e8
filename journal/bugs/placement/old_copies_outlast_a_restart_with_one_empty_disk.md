# One empty disk hid an acknowledged file in a restored site's old copies

**Found by.** An independent test of the operator's tools.

**How it showed.** A site of two nodes was restored to before it was taken away from a container, and acknowledged a file while it was cut off. `plait lost` there had the file. Both nodes then restarted, one on an empty disk. From then on `plait lost` failed as "access denied", and no second copy was made, though the other disk had the file. An acknowledged write must outlast a power cut and the loss of one of its two disks. The manual says that copies on one machine have no write of their own, so an operator would delete them. It failed in 2 of 2 runs, and in 0 of 1 with both disks kept.

**Cause.** If the site left with proof, `adjust` in crates/node/src/zones.rs starts the old copies on an empty disk only after a neighbour that has caught up in them has greeted it. A neighbour that has restarted cannot catch up without a majority. `old_copies` in crates/client/src/lost/misplaced.rs then passes over them, since it takes "one machine has them" for "only one machine ever had them".

**Fix.** A node that deletes its copies after an orderly departure leaves a note. One with no note may have lost a disk, so it joins the old copies of any neighbour that greets it.
One with a note joins once a neighbour has caught up, or two machines have greeted it.

**Cost.** A new machine may copy what a single node kept needlessly, [which stops `plait lost`](a_new_disk_revives_no_old_copies_of_one_machine.md). Until the empty node has joined, which takes moments, `plait lost` still passes over the copies.

**Test.** `tests/faults/placement/old_copies_outlast_a_restart_with_one_empty_disk.py`.
