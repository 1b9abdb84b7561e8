# A cache over `DirFileSystem` threw away all that was written in modes "a" and "x"

**Found by.** An independent test of the clients, used together.

**How it showed.** A write whose `close` succeeds must be stored. Through `simplecache` or `filecache` over a `DirFileSystem` over Plait, an append and an exclusive creation gave no error or warning, and stored nothing. It takes no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `_open_below` in python/plait/filesystem/_uncached.py calls `_open` of the file system below the cache. `DirFileSystem` passes on only `open`. So it gives a bare `AbstractBufferedFile`, which uploads nothing.

**Fix.** The name is followed down through all caches and `DirFileSystem`s, and Plait's own file system opens it. Below any other wrapper these modes are refused.

**Cost.** None.

**Test.** The case of this name, and `tests/test_fsspec_caches.py`.
