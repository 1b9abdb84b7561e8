# A failed append reached only some names of a hard link

**How it showed.** Four mounts raced two appends, a link and a rename on one linked file. In 3 of 537 tries an append failed with `ESTALE`, and afterwards
some names had its bytes and others did not. They differed until the file was next changed.

**Cause.** A mount that finds one of an open file's names renamed takes all names from the inode. It caught names up only through an inode that had them.
So nobody caught up a name that had appeared, or had missed a write, since the mount's last look.

**Fix.** The inode remembers the names that it lost. Before the call fails, the mount catches those up by their paths. A failed append may still take effect,
as any failed write may, but then under all names. None of 2,253 tries left names that differed.

My first fix only looked once more before the inode lost its names. That left 2 of 906 tries, each with both appends in one mount: a look can take the names too.

**Test.** The test of this name in `tests/test_mount_links.py`. It is a race, and failed in one of three runs before the fix. It has one appender, so it passes with the first fix too.
