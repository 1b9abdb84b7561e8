# An appender's `ftruncate` succeeded and did nothing

**Found by** an independent test of the mount.

**How it showed.** After another mount's `O_TRUNC`, an appender's `ftruncate(4)`, `write`, `fsync` and `close` succeeded, but 13 files of 20 were not cut.

**Cause.** An appender skipped the check for a rewrite, and with it the catching up. So its truncation named the old rewrite, and was void.

**Fix.** Every `ftruncate` catches up first. That costs an appender's a round trip within the site.

**Test.** The case of this name.
