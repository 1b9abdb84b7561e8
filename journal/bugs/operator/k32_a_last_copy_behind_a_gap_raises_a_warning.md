# A last copy behind a gap raised no alarm

**Found by** a review of the known issues.

**How it showed.** An acknowledged write whose one copy lay behind a gap did not show, and `plait health` called the site healthy.

**Cause.** The disks [look as after a crash](../../late-records.md#acknowledged-writes-behind-a-loss), so only the status listed the gap.

**Fix.** `plait health` and `plait status` warn of it, and name `declare-lost`. At first `--strict` passed, since a power cut can leave a gap too, and must need no operator.
But an author's disk has the batch that tells of each acknowledgement. So a gap is harmless if the author itself has batches behind it, and none tells of one. Every other gap now fails `--strict`.

**Cost.** A power cut that leaves batches behind a gap only at the partner raises a false alarm, until the gap is declared lost. If damage takes both the gap and the telling batch from both disks, there is only the warning.

**Test.** `a_last_copy_behind_a_gap_raises_an_alarm_though_no_batch_says_that_it_was_sealed` in the simulator, and `a_torn_unacknowledged_write_needs_no_operator`.
