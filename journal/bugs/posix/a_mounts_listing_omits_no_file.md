# A listing left out a long name

**Found by.** an independent test of the mount.

**How it showed.** `tar` archived two of three files and succeeded.

**Cause.** The kernel takes no name over 1,024 bytes, so the mount dropped such entries silently.

**Fix.** The listing gives the other names, then fails with `ENAMETOOLONG`, and the mount logs the path.

**Test.** The case of this name, and `tests/test_mount_calls.py`.
