# Through fsspec's caches, modes "x", "a" and "r+" undid confirmed writes

**Found by.** An independent test of Python and fsspec.

**How it showed.** With `simplecache::` or `filecache::`, mode `"x"` replaced a file. The other two put the cache's old bytes back over a newer file.

**Cause.** The caches write to their own copy, and end every mode with a put of it.

**Fix.** These modes drop the copy, and open Plait's own file.

**Cost.** The next read downloads the file again. Mode `"a"` is refused in a cache's transaction, as in any other.

**Test.** `tests/faults/clients/a_cache_undoes_no_confirmed_write.py`.
