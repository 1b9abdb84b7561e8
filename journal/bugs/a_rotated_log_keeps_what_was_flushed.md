# A rotated log loses its flushed part with an unflushed append

**Found by** a review of the fix for [renames of lost bytes](a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md).

**How it showed.** A flushed log got an append, was renamed over an older one, and began anew. The append's bytes were lost with their site, and
declared lost. No path showed the flushed part. If the new name was free, that part can be read there by range.

**Cause.** The old path has the new file, so the rename cannot be undone. Its put does not say which pieces were appends, so it cannot leave out the lost one.

**Fix.** None yet. Voiding the new file could destroy flushed writes, and joining the two would mix files that are written at offsets. Left to try: a
put that carries the bounds of the appends, through layouts and further renames.

**Test.** The test of this name in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
