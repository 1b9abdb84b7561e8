# An open directory that another mount had renamed listed nothing, or its successor

**Found by** an independent test of the mount.

**How it showed.** A program opened a directory of three files, and another mount renamed it. The listing was empty, with no error. If a new
directory had the name, it gave that one's entries.

**Cause.** `readdir` listed the inode's path, and never asked whether the inode still had it. Where the mount knew that it had not, it gave
`ENOENT`, which libc takes for the end.

**Fix.** The listing is followed by a look at the directory, and fails with `ESTALE` if that has moved. In a container that others write to, that
costs a round trip for each pass.

**Test.** The case of this name.
