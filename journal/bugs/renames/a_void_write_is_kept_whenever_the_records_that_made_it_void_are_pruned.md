# A void write was missing from `plait lost` once its causes were pruned

**How it showed.** Seed 716 at `81d6c68e`. A file was put, put again and deleted. A write through the first file arrived after the retention window, with a key
between the second put and the delete. No site listed it.

**Cause.** A write under a later record is kept only if the path's records show that it was void. Both puts had been pruned, so it passed for a write that had shown and was then deleted.
Reading found two more ways to the same end:

- Pruning merged only the runs on disk. It did not see a void write that was still in the write buffer, and removed that write's causes.
- A put that a rename had taken along could be pruned while the void write was the newest record, and the rename itself did not count as a cause.

**Fix.** A write that arrives under a record by which the replica has pruned, or is about to, gets a row of its own and is kept as if it were void. Pruning first
empties the write buffers. A rename below a write counts as a cause, unless it carries that write or leaves it to a late file.

| Other option | Why not |
| --- | --- |
| Rebuild the replica, as for a rename from an old disk | It is exact, but any process that is stopped for long could take both replicas of a shard out of service. |
| Keep the key of every pruned put and delete | The index of a file that is rewritten again and again would never stop growing. |
| Count a write as void if its file's beginning is missing | A snapshot can keep the beginning while the put above it is pruned. |

The price is that so late a write is listed even if it was only overwritten. Whoever overwrote it had not seen it either.

Seed 11000044 looked the same and had nothing to do with pruning. A write had lost to a rewrite, a put at another site made it void as well, and a rename had seen only the
rewrite. The put was found first, so the rewrite was never looked for, and the write passed for one that the rename had taken along. Rewrites are now looked for first.

In a third seed a write had lost to a truncation, and the file was renamed. A second rename, from a view before the truncation, made that void, so nothing seemed to void the write.
A write now counts as void if it was so before any later rename.

**Tests.** `a_write_that_lost_to_a_truncation_is_kept_though_a_stale_rename_voids_that`, `a_rename_takes_no_write_that_had_lost_to_a_rewrite_though_an_unseen_put_voids_it_too`, `a_void_write_is_kept_whenever_the_records_that_made_it_void_are_pruned`, `a_void_write_that_is_still_in_the_write_buffer_keeps_what_made_it_void` and
`a_write_that_only_crosses_a_delete_is_not_kept_for_an_earlier_pruning`.
