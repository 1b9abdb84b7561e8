# Dask could not read a data set that is a whole container

**Found by.** An independent test of the clients.

**How it showed.** `read_parquet("plait://calls")` raised `InvalidError` for an empty container name.

**Cause.** Dask splits the name into an empty parent and `calls`, and joins those with `fs.sep` into `/calls`.

**Fix.** The separator leaves an empty parent out. Accepting a leading slash was turned down: `plait://$UNSET/results` would name
another container.

**Test.** The test of this name in `tests/test_fsspec.py`.
