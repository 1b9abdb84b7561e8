# fsspec's `rsync` deleted files behind a link

**Found by.** An independent test of the fixes for fsspec.

**How it showed.** `rsync(delete_missing=True)` deleted the files of a directory that its target only linked to.

**Cause.** An unreleased [fix for pyarrow](../posix/a_dataset_with_a_linked_partition_is_read_whole.md) made `find` enter links, and
`rsync` removes what that returns.

**Fix.** That fix was taken back. Its successor goes by who calls.

**Test.** The case of this name.
