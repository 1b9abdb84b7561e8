# An update by `open_files` through a cache was lost, with no error

**Found by.** An independent test of the clients, used together.

**How it showed.** A file in mode `"r+"` must be saved by its `close`, or Plait must say that it was not. A program wrote in `with fsspec.open_files(["simplecache::plait://c/f"], "r+b")`, and got no error or warning. The site kept the old bytes. `filecache::` does the same. It takes no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `open_each` in python/plait/filesystem/_uncached.py passes the cache by for `"a"` and `"x"`, but not for `"r+"`. fsspec then opens its local copy, and uploads no file whose mode has an `r`.

**Fix.** `open_files` goes by the same rule as `open`. It enters each `OpenFile`, since fsspec 2025.3 closes no other file whose mode has an `r`.
That also applies the compression and the encoding, which an append through a cache had left out. `blockcache::` had no such rule at all, and now has the same.

**Cost.** None.

**Test.** The case of this name, and `tests/test_fsspec_caches.py`.
