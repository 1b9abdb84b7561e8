# Removing one name of a hard link moves a write to another offset

**Found by.** An independent test of hard links.

**How it showed.** At one sound site, a program had `a` open without `O_APPEND` when another mount linked it as `b`, and then wrote `two` at offset 4, the end. A second program appended `three` to `b`, and `a` read `one two three`.
A third mount removed `a`. Both closes succeeded, and `b` read `one three two`. No order of the calls gives that on a local disk.

**The promise.** [A new name gets an open file's writes by its next `close`](../../../docs/mount.md#hard-links).

**Cause.** Since `3e8fbdeb`, `lacking` takes each piece that `b` lacks for a missed append. Pieces do not say whether they were written at an offset. `b` also gets the history of `a`, so the writer's `close` is content.

**Fix.** Names are caught up by [resending](../../following-names.md) the writes that each lacks, under their first keys. A resent write keeps its offset.

**Failed attempts.** The path's history tells whether the bytes that differ were all appended. If they were not, the removal overwrote `b`, and left it to its next round to append what that had erased.
The first two forms passed this case, and the third was not run on it. All lost closed appends in `closed_appends_outlast_the_removal_of_a_hard_links_other_name`, once its first writer had no `O_APPEND` and wrote 10 ms before the other. That is worse.

| The removal | Runs that lost lines, of up to 40 rounds each |
| --- | --- |
| Appends | 0 of 27 |
| Overwrites | 3 of 5 |
| Overwrites only if a second look finds no new write, and then waits for the acknowledged ones | 2 of 12 |
| Also waits for a second after the overwrite | 7 of 17 |

**Test.** The case of this name.
