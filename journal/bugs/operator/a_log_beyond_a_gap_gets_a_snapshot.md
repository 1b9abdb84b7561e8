# `declare-lost` took no snapshot for the records beyond a gap

**Found by** an independent test of the operator's tools.

**How it showed.** A flushed log was renamed and begun anew. The two disks with the rename were lost, and a third had the new log. After the declaration the flushed bytes were in no file or snapshot.

**Cause.** [Snapshots](a_rotated_log_keeps_what_was_flushed.md) were taken only for held-back logs. A record that follows the gap in its own lane is in none, and is let in all the same.

**Fix.** If some site's cut ends before the loss does, the command has each holder read which containers the rest of the lane writes (`home/survey.rs`).

**Cost.** The holders read the index of each such batch. After 30 s the command fails and they read on. An inventory's messages have changed.

**Tried first.** Noting the containers as a node reads the seals beyond a gap. The holder's own site had published that part, so it saw no gap.

**Test.** The case of this name.
