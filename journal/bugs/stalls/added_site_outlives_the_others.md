# An added site serves no reads once the older site is lost

**Found by** an independent test of adding sites, which showed a documented limit on real processes.

**How it showed.** The only older site was lost while an added one was filling. After `retire`, all reads at the survivor timed out, even of new files. `plait health` still exited 0.

**Cause.** `Floor::is_readable` waits for a bar that the lost site had set. The health check ignored the bar.

**Fix.** In part: `plait health` fails while the site's cut is below the bar (`floor.unreached` in the status), and says what ends that. The status lists the
ranges, and `declare-lost` brings the reads back.

**Why reads still wait.** A new site must give no view until it has all that the others had shown. Nobody can tell which paths the missing records
name, so any answer could be "not found" for an old file, a deleted file that is back, or a version that was replaced. That goes for a new file too, which a
missing record could have deleted or outranked. Only the operator can say that those records will never come. `retire` could declare them lost by
itself, but would then destroy data without being asked to.

**Test.** `tests/faults/stalls/added_site_outlives_the_others.py`, which is expected to fail at its last check. `floor::new_sites::a_new_site_whose_source_is_destroyed_lists_what_it_lacks_of_the_prepared_floor` shows the status and the way out.
