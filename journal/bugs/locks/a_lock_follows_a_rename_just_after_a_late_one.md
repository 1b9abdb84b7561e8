# A lock has two holders if its file is renamed just after a late rename to its path

**Found by.** A developer, from the design of [identities](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md).

**How it showed.** A job created and locked a file at a path to which another site had just renamed one. When that arrived, another mount
rotated the file at once, and got a second lock.

**Cause.** The two are one file, with the renamed one's first path. The holder takes the lock for that path only at its next look, within 2 s.

**Fix.** None. To be exact, a file would have to carry every path at which someone may have begun it, and be locked under each. That was not built.

A wait was: a mount's rename paused for up to 3 s while another held the source's name and nobody its identity. This case passed twice, and failed with the rename
made from Python. No wait covers another site's rename, and the bound is a guess, since the holder of a replaced file keeps its name for good. It would also
cost every rename two more calls to a panel.

**Test.** The case of this name, which is expected to fail in most runs.
