# A void write was freed, and left `plait lost`, after a rename

**Found by** the simulation (seed 9205602 at `79f33035`). It takes only a partition.

**How it showed.** Two sites each rewrote a file that a third writer had open. That writer's next write was void. It then truncated the file, which was renamed. The void write's bytes were freed without a dismissal.

**Cause.** A rename takes a write along unless it has seen what made it void. The index asked that only of the latest rewrite, which was the other site's.

**Fix.** It asks that of each.

**Cost.** None.

**Test.** `lost::a_write_that_two_rewrites_made_void_is_kept_if_a_rename_has_seen_only_one` in the simulation.
