# A directory's rename lost a file that was moved into its target

**How it showed.** One mount renamed `staging` onto the empty `out` while another moved a file to `out/report`. Both succeeded, and one
report was at no path. A file that was removed from the source at that moment came back in the target. Two directories that were moved
into each other both moved. No fault was needed.

**Cause.** Each change claimed only the names that it changed, so a change below a directory and that directory's rename never met.

**Fix.** A claim also shares a lock on every directory above its names, and a directory's rename or removal has that lock alone.
See [the design](../../changes-of-name.md).

**Test.** The case of this name tries 13 kinds of change against a mount's and Python's rename; 0.8.0 failed 9 of them, and the
crossing renames. `a_busy_directory_can_be_renamed` checks that a stream of changes does not starve the rename.
