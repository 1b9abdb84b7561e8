# A rotated log loses its flushed part with an unflushed append

**Found by** a review of the fix for [renames of lost bytes](../copies/a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md).

**How it showed.** A flushed log got an append, was renamed over an older one, and began anew. The append's bytes were lost with their site, and
declared lost. No path showed the flushed part. If the new name was free, that part can be read there by range.

**Cause.** The old path has the new file, so the rename cannot be undone. Its put does not say which pieces were appends, so it cannot leave out the lost one.

**Fix.** Where no survivor has published the lost range, `declare-lost` now [only ends the lane](../../ended-lanes.md), and the log stays. Otherwise, and with `--let-in`, it first takes a snapshot of each container in which logs are held back, and prints its name (`admin/last_views.rs`).
The flushed version is there, also if the rename's own record is lost, or the file was copied and then deleted. For that, a need and the status name a held-back log's container,
which changes the wire. The snapshot keeps the whole container's data until someone deletes it. If it cannot be taken, as at a full site, the command takes `--force`.

**A [salvaged file](a_rotated_log_shows_what_was_flushed_at_a_full_site.md) has the flushed part** where the survivors show the new file before the declaration: at a full site, which has published the records without their bytes, and if the new file's writer had
not seen the rename. There is no snapshot for a log whose container no site has read yet, or beyond the 1,000 containers that a status lists.

Three files want two paths: the flushed log, the flushed file that it was renamed over, and the new log. Five other designs failed on paper:

| Design | Why not |
| --- | --- |
| The put carries the bounds of the appends, and leaves out the lost ones | A draft that is written by appends and renamed into place would replace a flushed file with a part of itself, without an error. |
| Void the new log | It may be flushed, if the bytes were lost long after the rename. |
| Join the two logs | Files that are written at offsets would mix. |
| Drop the retired site's logs that wait for the lost range | That gives a true prefix, but discards acknowledged writes that are whole, and a full site has already published them. |
| Show the stranded version under a name of its own | Each replica would have to be rebuilt at every declaration, to make its rows. |

No rule of the index can end it. If the rename's own record is among the lost, the later put or delete looks like any other that was meant to
replace the flushed file. Only keeping the logs that wait for the range hidden does. It takes several
sessions, or one that moves to the bulk lane, since each log arrives in order.

**Kept.** The rename's put is void, and keeps its other bytes as if it had applied. [`plait lost`](../../lost-writes.md) lists it, and its copy is the flushed part.

**Test.** `a_survivors_append_keeps_the_flushed_log`. The test of this name in `crates/sim/tests/sim/lost.rs` has a full survivor.
