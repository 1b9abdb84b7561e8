# A cached file saved zeros or the old bytes, after a second open of its name

**Found by.** An independent test of the clients, used together.

**How it showed.** A `close` in mode `"w"` must replace the file with the bytes that it was given. While a `simplecache::` file was open, its process wrote the same name again. Both closes succeeded, and the site had a mix with 99,994 zeros that nobody wrote. After a refused `"x"` and a read in place of that, the `close` saved the old bytes. It takes no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** fsspec gives all files of one name the same local file, and `CachedFile._upload` sends whatever has that path. A second writer truncates it. `_open_below` in python/plait/filesystem/_uncached.py removes it, and the read then downloads the old version there.

**Fix.** Each writer has a local file of its own. [A later entry](a_cached_writer_has_a_file_of_its_own.md) has the cost, and the first attempt, which failed.

**Test.** The case of this name, and `tests/test_fsspec_caches.py`.
