# Freed bytes of a void write were wanted again, which failed all flushes

**Found by.** The history checker, with mounts.

**How it showed.** Every site listed 1 KiB as on no disk, none caught up, and flushes failed for good. Every file and every
snapshot could be read.

**Cause.** A void write's bytes were freed if one record that voids it was in the floor and in all snapshots that have the write.
Two snapshots from different sites each had something else in that record's place, so it was pruned. No common one was left, and
the write counted again.

**Fix.** Each cut in which the write applies is asked by itself. What voids it there is never pruned.

**Test.** The test of this name in `crates/index`. With the fix, the disks of the failed run list nothing as missing.
