# A rotated log loses its flushed part with an unflushed append

**Found by** a review of the fix for [renames of lost bytes](a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md).

**How it showed.** A flushed log got an append, was renamed over an older one, and began anew. The append's bytes were lost with their site, and
declared lost. No path showed the flushed part. If the new name was free, that part can be read there by range.

**Cause.** The old path has the new file, so the rename cannot be undone. Its put does not say which pieces were appends, so it cannot leave out the lost one.

**Fix.** None yet. Three files want two paths: the flushed log, the flushed file that it was renamed over, and the new log. Four designs failed on paper:

| Design | Why not |
| --- | --- |
| The put carries the bounds of the appends, and leaves out the lost ones | A draft that is written by appends and renamed into place would replace a flushed file with a part of itself, without an error. |
| Void the new log | It may be flushed, if the bytes were lost long after the rename. |
| Join the two logs | Files that are written at offsets would mix. |
| Drop the retired site's logs that wait for the lost range | That gives a true prefix, but discards acknowledged writes that are whole, and a full site has already published them. |

Left to try: show the stranded version under a name of its own, like a late file. That takes rows which each replica makes when it hears of the loss.

Unless the survivor was full, the flushed log is readable until the declaration, and a snapshot keeps it. The same holds for a file that was copied and then deleted, where the copy is lost.

**Test.** The test of this name in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
