# A file was taken for the directory that had had its name

**Found by.** an independent test of the mount.

**How it showed.** For a minute, `unlink`, `link`, `readlink` and others gave `EISDIR` and the like.

**Cause.** The kernel kept names of directories for 60 s, and refuses such calls from the kind that it has cached.

**Fix.** The kernel keeps no name. Each component of a path now costs a request to the mount.

**Test.** The case of this name.
