# A rename of a partly lost file hides the rest of it

**Found by** a review of hollow copies.

**How it showed.** A flushed file got an append and was renamed over another. The append's bytes were lost with their site, and declared
lost. The source was gone and the target had its earlier contents, so no path showed the flushed bytes.

**Cause.** A put over a file counts for nothing if it names lost bytes, but the rename's removal of its source still counts.

**Fix.** The removal [counts for nothing too](../copies/a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md), so both paths keep their flushed contents.

**Test.** `a_rename_of_a_partly_lost_file_keeps_the_rest_of_it` in `crates/sim/tests/sim/hollow.rs`.
