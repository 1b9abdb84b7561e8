# fsspec's `get` left an open temporary file empty

**Found by.** An independent test of the clients' newest fixes.

**How it showed.** fsspec should act as its local file system does. A program called `get` or `get_file` with the name of a
`NamedTemporaryFile`, and then read the open file. It got no bytes and no error in 3 of 3 runs. It got the bytes in 3 of 3 runs
that opened the name again, and in 3 of 3 with 0.12.0.

**Cause.** The fix that spares a local file until its download is whole renames a new file over it, in `_rename_over`. Whoever
has the old file open keeps the old bytes.

**Fix.** The whole download is copied into the existing file, at the cost of a local copy.

**Test.** `tests/faults/clients/a_download_reaches_a_temporary_file_that_is_open.py`
