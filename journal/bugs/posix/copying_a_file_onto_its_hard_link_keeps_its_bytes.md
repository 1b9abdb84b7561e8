# Copying a file onto its hard link empties both names

**Found by.** An independent test of [hard links across mounts](../../hard-links.md).

**How it shows.** One mount runs `ln u v`, or `cp -al`. Another or a later mount runs `cp u v`. That succeeds, and both names are empty. Release 0.8.0 keeps the bytes.

**Cause.** The second mount shows the names as two inodes until it changes one, so `cp` does not see that they are one file. It opens `u` for reading and
`v` with `O_TRUNC`. That opening joins the names and empties both, before `cp` has read anything.

**Fix.** A look-up gives a name the inode of another that the mount knows, so `cp` refuses as on a disk. The first fix, `EBUSY` for `O_TRUNC` while another name is open as a separate inode,
failed if a third program joined them in between. It remains for names that are not alike yet.

**Test.** The case of this name, and `test_a_reader_of_one_name_sees_a_write_through_another`.
