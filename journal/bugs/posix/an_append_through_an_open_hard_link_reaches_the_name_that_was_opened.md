# Writes through an open hard link went only to the other name

**Found by** an independent test of the mount.

**How it showed.** After `ln data log`, a job opened `log`, and another mount touched it. The job's later lines were in `data` alone, and `close` succeeded.

**Cause.** FUSE does not say by which name a file was opened. When the names parted, every handle stayed with the one that kept the inode.

**Fix.** If one name is changed in place while the file is open for writing, the writers get `ESTALE`. If it is removed or replaced, they go on under the other names.

**Test.** The case of this name.
