# A rotated log loses its flushed part with an unflushed append

**Found by** a review of the fix for [renames of lost bytes](a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md).

**How it showed.** A flushed log got an append, was renamed over an older one, and began anew. The append's bytes were lost with their site, and
declared lost. No path showed the flushed part. If the new name was free, that part can be read there by range.

**Cause.** The old path has the new file, so the rename cannot be undone. Its put does not say which pieces were appends, so it cannot leave out the lost one.

**Fix.** None yet. Three files want two paths: the flushed log, the flushed file that it was renamed over, and the new log. Six designs failed on paper:

| Design | Why not |
| --- | --- |
| The put carries the bounds of the appends, and leaves out the lost ones | A draft that is written by appends and renamed into place would replace a flushed file with a part of itself, without an error. |
| Void the new log | It may be flushed, if the bytes were lost long after the rename. |
| Join the two logs | Files that are written at offsets would mix. |
| Drop the retired site's logs that wait for the lost range | That gives a true prefix, but discards acknowledged writes that are whole, and a full site has already published them. |
| Show the stranded version under a name of its own | Each replica would have to be rebuilt at every declaration, to make its rows. |
| Have `declare-lost` take a snapshot first | It would stop freeing in whole containers until someone deletes it, at sites that are often full. It saves nothing where the survivor was full. |

No rule of the index can end it. If the rename's own record is among the lost, the later put or delete looks like any other that was meant to
replace the flushed file. Only dropping the logs that wait for the range would, and the guarantees promise to show those. It takes several
sessions, or one that moves to the bulk lane, since each log arrives in order.

Unless the survivor was full, the flushed log is readable until the declaration, and a snapshot keeps it. The same holds for a file that was copied and then deleted, where the copy is lost.

**Test.** The test of this name in `crates/sim/tests/sim/known_issues.rs`, and `a_survivors_append_keeps_the_flushed_log` with `rm`, in which a delete of the missing path takes the new file's place. Both are expected to fail.
