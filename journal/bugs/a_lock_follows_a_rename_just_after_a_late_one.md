# A lock has two holders if its file is renamed just after a late rename to its path

**Found by.** A developer, from the design of [identities](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md).

**How it showed.** A job created and locked a file at a path to which another site had just renamed one. When that arrived, another mount
rotated the file at once, and got a second lock.

**Cause.** The two are one file, with the renamed one's first path. The holder takes the lock for that path only at its next look, within 2 s.

**Fix.** None. To be exact, a file would have to carry every path at which someone may have begun it, and be locked under each.

**Test.** The case of this name, which is expected to fail in most runs.
