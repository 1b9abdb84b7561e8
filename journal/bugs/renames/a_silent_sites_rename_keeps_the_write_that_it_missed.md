# Replicas pruned by a floor that a silent site had not agreed to

**Found by** the simulator (seed 1000700246 at `98b9276`).

**How it showed.** No disk was harmed. One site was cut off with an acknowledged rename, and another was full. The rename had missed an append through an open file, whose path had since been replaced.
After the heal, the cut-off site showed the append in a [late file](../../late-files.md). The others showed no such file at the same cut, and freed its bytes.

**Cause.** A site that lacks bytes while another is silent [takes its bar for the floor](../../late-records.md#bytes-that-only-a-silent-site-may-have), and other sites take that floor on its word.
Such a floor permits no freeing, since renames below it may still arrive. But replicas pruned by it, and so no longer had the append when the rename came.

**Fix.** A replica prunes only by a revision that permits freeing. That needs every site's promise, and all the records that they took before it.

**Cost.** Dead records stay in the index for as long as their bytes stay on disk: while a site is silent, and after a change of cutter until the next agreement.

**Test.** `hollow::a_silent_sites_rename_keeps_the_write_that_it_missed` in the simulator.
