# Another site's late delete ended a directory that a job was using

**Found by.** An independent test of the fixes for the mount.

**How it showed.** In a partition, one site deleted the only file of an implicit directory, and the other then put a log there.
After the heal, a job that had the log open got `ESTALE` in the directory.

**Cause.** Such a directory [ends with its last file](../posix/an_implicit_directory_that_has_gone_is_not_its_successor.md), by the order
of keys, in which the delete came first.

**Fix.** What a look-up has found in the directory belongs to it, so only a break after that counts. The look-up checks the
directory again for that, which costs a round trip in a busy container. A job that has used no newer file there still gets
`ESTALE`.

**Test.** The case of this name.
