# `plait lost` said nothing of misplaced files while their site waited

**Found by.** An independent test of the operator's tools.

**How it showed.** A container's only site had a misplaced file of it, and restarted while it was cut off. It served the container, and `plait lost` printed nothing and exited 0. The file was listed again once the link healed. A fault may cost time, but never a right answer. It failed in 3 of 3 runs, and in 0 of 1 without the partition.

**Cause.** Misplaced files lie in the default zone, which waits for another site. `LostWrites::misplaced` skips that zone while it waits, and does not say so.

**Fix.** The list gives what the site can read, and then ends with an error that names the cause.

**Cost.** `plait lost` of a placed container exits with an error while the site waits. `--get` and `--dismiss` of the listed entries work.

**Test.** `tests/faults/placement/lost_leaves_out_no_misplaced_file_in_silence.py`.
