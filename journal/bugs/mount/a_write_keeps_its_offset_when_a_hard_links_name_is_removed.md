# Removing one name of a hard link moves a write to another offset

**Found by.** An independent test of hard links.

**How it showed.** At one sound site, a program had `a` open without `O_APPEND` when another mount linked it as `b`, and then wrote `two` at offset 4, the end. A second program appended `three` to `b`, and `a` read `one two three`.
A third mount removed `a`. Both closes succeeded, and `b` read `one three two`. No order of the calls gives that on a local disk.

**The promise.** [A new name gets an open file's writes by its next `close`](../../../docs/mount.md#hard-links).

**Cause.** Since `3e8fbdeb`, `lacking` takes each piece that `b` lacks for a missed append. Pieces do not say whether they were written at an offset. `b` also gets the history of `a`, so the writer's `close` is content.

**Fix.** Open. Close a file before it is linked.

**Test.** The case of this name, expected to fail.
