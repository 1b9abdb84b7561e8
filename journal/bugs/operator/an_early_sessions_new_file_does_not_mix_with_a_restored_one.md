# An early session's new file mixes with one that a loss restores

**Found by** reading the code. A script in the simulator shows it.

**How it shows.** A site renames a flushed file. An early session at another site sees that, and begins a new file at the old path with `write_at`. The first site is lost
with the rename. After `declare-lost`, the new bytes lie over those of the flushed file.

**Cause.** A write by path names no file, and a log [shows without a cause](an_early_sessions_write_outlasts_a_site_that_it_read_from.md) that is declared lost.
With the rename's record gone, no rule of the index can tell this write from one that was meant for the old file.

**Fix.** `declare-lost` now [only ends the lane](../../ended-lanes.md), so the write stays hidden and `plait lost` gives it. With `--let-in` the files still mix. These failed on paper before:

| Design | Why not |
| --- | --- |
| An early session reads first, and puts the file if there is none | Writers who begin one file side by side would replace each other's parts. |
| Drop the logs that wait for the lost range | That discards acknowledged writes, which the guarantees promise to show. |

**Test.** The test of this name in `crates/sim/tests/sim/floor/ended_lanes.rs`.
