# A failed write through `simplecache::` replaced the old file

**Found by** an independent test of the Python package.

**How it showed.** `fsspec.open_files`, a dropped text file and a transaction each uploaded half a file.

**Cause.** Only one of the cache's three ways to upload was guarded, and at the commit, when the exception could be over.

**Fix.** The cache's files on Plait are saved on close as Plait's own are, and every upload goes through their `commit`. A local
copy that was not uploaded is removed, so reads through the cache do not show it.

**Test.** The case of this name, and the tests of caches in `tests/test_fsspec_transactions.py`.
