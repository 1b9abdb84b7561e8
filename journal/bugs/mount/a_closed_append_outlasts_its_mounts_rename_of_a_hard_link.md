# A `close` erased its own append to a renamed hard link, and succeeded

**Found by.** An independent test of the clients.

**How it showed.** One mount had `a` open, and another linked it as `b` and appended there. The first renamed `a` to `c`, and then appended a line and closed the file. Both calls succeeded,
but the line was in no file, and not in `plait lost`. That happened in 20 of 20 tries at one sound site, and always when the appends to `b` came from a site that had not seen the rename.
If the first mount wrote more often than the other, the names parted in silence instead, and `b` lacked its lines.

**The promise.** [`close` returns once the site has the writes](../../../docs/mount.md#what-it-promises), and within a site [a new name gets them too](../../../docs/mount.md#hard-links).

**Cause.** The appends that the rename missed reach only `b`. The renamer's inode has not learnt of `b`, so its next write reaches only `c`. Its `close` finds that `b` has had more writes, and overwrites `c` with it.
`is_behind` allows that because `b` is older: "whoever writes to a name knows of the older ones". But a rename makes `c` the younger name, and its writer knows no more than before.

**Fix.** A mount that has renamed a linked file while it is open for writing gathers its names before the next write. So what `is_behind` counts on is true. That costs one look at the names.

**Not chosen.** To drop that rule for renamed names would part them from a file whose earlier writer overwrites at offsets.

**Test.** The case of this name.
