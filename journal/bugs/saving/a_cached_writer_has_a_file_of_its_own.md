# A cached writer saved another's bytes, after a fork, a pickle or `open_files`

**Found by.** An independent test of the fixes to fsspec's caches.

**How it showed.** A forked child's write won over its parent's later `close`. A pickled writer saved `olw` for `new`. `open_files` beside another writer raised `FileNotFoundError`, or lost the later write. Only the last was in a release.

**Cause.** A writer's local file had the name of the cache's copy, which any read or write may replace.

**A failed attempt.** Whoever dropped a copy first had its writer move the file aside. Only the same process knew the writer, and a pickle kept the old name.

**Fix.** A writer has a file of its own from the start. After the upload it removes that, and drops the cache's copy. `simplecache` reads a transaction's held file from where it is.
Renaming the saved file to the copy's name would spare a download, but two processes could rename in another order than they uploaded.

**Cost.** The first read after a write downloads the file, and a writer's `name` is gone once it is saved. A pickled writer's file stays in the folder, since neither end knows whether the other will save it too.

**Still open.** A download that ends after another process's write leaves the old bytes in a folder that they share.

**Test.** `tests/test_fsspec_caches.py`.
