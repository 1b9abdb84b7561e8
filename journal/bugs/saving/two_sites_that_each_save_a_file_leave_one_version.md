# Two sites each saved a file, and it ended empty

**Found by** an independent test of the mount.

**How it showed.** In a partition one site ran `sort > out`, and then the other `sort -o out`, which empties its output with `ftruncate`. Both exited with 0. After the heal the file was empty.

**Cause.** An unseen rewrite made a descriptor's writes at offsets void, but not its truncation to nothing. That rule suits only an appender, whose writes stay.

**Fix.** A descriptor without `O_APPEND` empties its file with a new kind of record, *starting over*, which a rewrite voids along with the writes. Stored truncations keep their meaning.
The appends that its second copy has seen may have been freed before the rewrite arrives, so they lose their bytes even then.

**Cost.** A new record in format 8. `truncate -s 0` uses such a descriptor too, so it yields to another site's rewrite that it has not seen, and the status lists it as void.

**Rejected.** Making `ftruncate(0)` a rewrite would fail other mounts' descriptors that take turns under a lock, and could land in a file that has replaced this one.

**Test.** The case of this name, `starting_over_spares_a_late_rewrite_and_brings_no_freed_append_back`, and the index's model, which now writes the record.
