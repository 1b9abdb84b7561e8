# An early session's new file mixes with one that a loss restores

**Open.** **Found by** reading the code. A script in the simulator shows it.

**How it shows.** A site renames a flushed file. An early session at another site sees that, and begins a new file at the old path with `write_at`. The first site is lost
with the rename. After `declare-lost`, the new bytes lie over those of the flushed file.

**Cause.** A write by path names no file, and a log [shows without a cause](an_early_sessions_write_outlasts_a_site_that_it_read_from.md) that is declared lost.
With the rename's record gone, no rule of the index can tell this write from one that was meant for the old file.

**Fix.** None was built. These failed on paper:

| Design | Why not |
| --- | --- |
| An early session reads first, and puts the file if there is none | Writers who begin one file side by side would replace each other's parts. |
| Drop the logs that wait for the lost range | That discards acknowledged writes, which the guarantees promise to show. |

The [snapshot](a_rotated_log_keeps_what_was_flushed.md) that `declare-lost` takes is meant to keep the flushed version.

**Test.** The test of this name in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
