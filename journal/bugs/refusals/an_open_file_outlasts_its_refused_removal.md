# After a refused `rm`, an open file's synced writes vanished

**Found by.** An independent test of the mount.

**How it showed.** A program had a log open. A restart of two of three nodes ended another program's lock, so `rm log` got `EIO`.
The first program's `write`, `fsync` and `close` then succeeded, and the log never got the line.

**Cause.** The inode lost its name when the delete was queued, and did not get it back after the refusal. Its writes went to a scratch file.

**Fix.** An open file keeps its name until the delete is acknowledged, and the mount holds its paths meanwhile, as for a rename.
A program that opens a file during a removal which is then refused gets errors from its writes. No test shows that race.

**Cost.** The removal of an open file holds up the mount's other calls for one more acknowledgement.

**Test.** The case of this name in `tests/faults/refusals`.
