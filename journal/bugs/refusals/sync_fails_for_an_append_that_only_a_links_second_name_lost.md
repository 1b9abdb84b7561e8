# `sync` succeeds for an append that only a link's second name has lost

**Found by** an independent test of the fixes.

**How it shows.** A quota has room for a line under one of a file's two names. `sync` exits with 0, and the second lacks the line. The mount's own exit code is a failure.

**Cause.** `fsync` matched a loss only with the first name's beginning.

**Fix.** It matches with that of each of the inode's names.

**Test.** The case of this name.
