# Copying a file onto its hard link empties both names

**Found by.** An independent test of [hard links across mounts](../../hard-links.md).

**How it shows.** One mount runs `ln u v`, or `cp -al`. Another or a later mount runs `cp u v`. That succeeds, and both names are empty. Release 0.8.0 keeps the bytes.

**Cause.** The second mount shows the names as two inodes until it changes one, so `cp` does not see that they are one file. It opens `u` for reading and
`v` with `O_TRUNC`. That opening joins the names and empties both, before `cp` has read anything.

**Fix.** None yet. A mount could give all names one inode number from the start, or refuse `O_TRUNC` while another name is open as a separate inode.

**Test.** The case of this name, expected to fail.
