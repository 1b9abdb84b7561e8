# A directory vanished with the batch of its first file

**Found by** an independent test of lost disks.

**How it showed.** After `declare-lost`, a directory with twenty readable files did not exist.

**Cause.** A lane hints at a directory once, and a stat looks below a path only if there is a hint.

**Fix.** Once any range is lost, every path counts as hinted. In such a cluster a stat of anything but an explicit directory asks all shards, for good.

**Test.** `tests/faults/copies/a_directory_outlasts_the_loss_of_its_first_file.py`.
