# Dask could not read a data set by a URL that ends in a slash

**Found by.** An independent test of the clients.

**How it showed.** `read_parquet` raised `InvalidError` for `calls//_metadata`.

**Cause.** Dask adds `/_metadata` to the URL as it was typed, and asks for its checksum.

**Fix.** `checksum` and `ukey` take repeated slashes for one. Other calls still refuse them, since an empty variable in a path
should delete nothing.

**Test.** The case of this name.
