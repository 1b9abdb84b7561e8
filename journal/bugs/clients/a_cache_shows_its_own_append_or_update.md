# A cache went on giving the bytes from before its own append or update

**Found by.** An independent test of the clients, used together.

**How it showed.** Each process must read its own writes. A program had a file open in mode `"a"` or `"r+"` through `simplecache::` or `filecache::`, and opened it once for reading meanwhile. After the `close`, reads through that cache still gave the old bytes. It takes no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `_open_below` in python/plait/filesystem/_uncached.py drops the cached copy when the file is opened, and not when it is flushed or saved. A read in between caches the old version again.

**Fix.** Every change through a cache notes its names once it is made. A read takes its copy's lock, and drops the copy if the name or a directory above it has changed since the last read began.
That also covers `pipe`, `put`, `copy`, `mv`, `rm` and `touch`, which had all left the old copy in place.

Dropping the copy after each flush was not enough, by reasoning: another thread's download can end after the drop, and a cache cannot list its copies of a tree.
`blockcache::` reads a changed file past the cache, since its stored list of blocks would outlast the copy.

That missed a change past the cache or through a link, so [a check of versions](../history/a_cache_shows_a_change_past_it_or_through_a_link.md) has replaced it.

**Cost.** The process remembers each name that it has changed through a cache. Threads that open one cached file take turns.

**Test.** The case of this name, and `tests/test_fsspec_caches.py`.
