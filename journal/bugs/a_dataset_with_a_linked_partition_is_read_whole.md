# pandas and pyarrow leave out a partition that is a link

**Found by.** An independent test of fsspec.

**How it showed.** `read_parquet` gave one row of two, with no error, where a partition was a link to a directory.

**Cause.** `find` describes the link as a directory and does not enter it.

**Fix.** None yet. Entering links when `find` is called as pyarrow calls it [made `rsync` delete files behind
them](a_sync_deletes_nothing_behind_a_link.md), since that makes the same call, and was taken back. Left to try: fail that call
where it meets such a link.

**Test.** The case of this name, which is expected to fail.
