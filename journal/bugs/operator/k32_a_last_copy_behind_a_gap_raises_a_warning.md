# A last copy behind a gap raised no alarm

**Found by** a review of the known issues.

**How it showed.** An acknowledged write whose one copy lay behind a gap did not show, and `plait health` called the site healthy.

**Cause.** The disks [look as after a crash](../../late-records.md#acknowledged-writes-behind-a-loss), so only the status listed the gap.

**Fix.** `plait health` and `plait status` warn of it, and name `declare-lost`.

**Cost.** A crash that tears a lane's last batches raises the warning too, until the gap is declared lost. So `--strict` prints it and passes: `a_torn_unacknowledged_write_needs_no_operator` requires that.

**An attempt.** An author's disk has the batch that tells of each acknowledgement. So `--strict` was made to fail at every gap behind which the author itself has no batches.
That was left out, since no test failed without it. The simulator acknowledged overlapping batches, emptied the author's disk, and left one later batch at the partner.
No choice of that batch put the range under `gaps`: with the first it was listed as missing, which fails `--strict` already. It may take several full batches at once.

**Test.** `a_last_copy_behind_a_gap_raises_a_warning`, among those of `plait health`.
