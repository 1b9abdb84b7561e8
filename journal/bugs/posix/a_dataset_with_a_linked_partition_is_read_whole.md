# pandas and pyarrow left out a partition that is a link

**Found by.** An independent test of fsspec.

**How it showed.** `read_parquet` gave one row of two, with no error, where a partition was a link to a directory. So did Dask.

**Cause.** `find` described the link as a directory and did not enter it.

**Fix.** `find` enters links when pyarrow or Dask calls it. The first attempt went by the call's arguments, and [made `rsync`
delete files behind links](../saving/a_sync_deletes_nothing_behind_a_link.md), since that passes the same ones. Failing the call instead
would have left no way to read such a data set. Patterns briefly passed through links too, until the differential test showed that
those of fsspec's local file system do not. Each entered link costs a listing.

**Test.** The case of this name.
