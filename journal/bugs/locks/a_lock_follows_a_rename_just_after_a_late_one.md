# A lock has two holders if its file is renamed just after a late rename to its path

**Found by.** A developer, from the design of [identities](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md).

**How it showed.** A job created and locked a file at a path to which another site had just renamed one. When that arrived, another mount
rotated the file at once, and got a second lock.

**Cause.** The two are one file, with the renamed one's first path. The holder took the lock for that path only at its next look, within 2 s.

**Fix.** The index notes a write that names no file, if it lands in one that another session's rename or link has brought there. That path is
then a further root of the file. Renames carry the roots, and a lock takes all of them, in sorted order. A locker also takes the path and time of the
file's last rewrite, which a late put or delete would make its beginning. The look every 2 s is gone. Past 16 roots a lock is refused, since to drop one
could give two holders.

One change of key is left: a lock, then a rewrite, and a late delete that sorts between them. In the final order the locked file is gone and the rewrite
began another, but the open file stands for that one. Its holder locks it at the next read, `fsync` or check of its writes, and gets `ENOLCK` if that fails.
Locking all later times at the path would need no such step, but a holder would then block every log that is rotated after its own.

An earlier attempt was a wait: a mount's rename paused for up to 3 s while another held the source's name and nobody its identity. This case passed twice, and failed with the rename
made from Python. No wait covers another site's rename, and the bound is a guess, since the holder of a replaced file keeps its name for good. It would also
cost every rename two more calls to a panel.

**Test.** The case of this name, also with `rewritten` and `twice`, and `a_lock_follows_a_rewritten_file_after_a_late_delete`.
