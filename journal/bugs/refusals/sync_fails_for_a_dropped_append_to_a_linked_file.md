# `sync FILE` succeeded for a dropped append to a linked file

**Found by** an independent test of the mount.

**How it showed.** After `ln log latest`, `echo … >> log && sync log` exited with 0 at a quota, and the log lacked the line.

**Cause.** The mount kept one loss for each inode. That of the second name replaced that of the first, which `fsync` looks for.

**Fix.** It keeps one for each name.

**Test.** The case of this name.
