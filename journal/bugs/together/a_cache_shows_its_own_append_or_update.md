# A cache went on giving the bytes from before its own append or update

**Found by.** An independent test of the clients, used together.

**How it showed.** Each process must read its own writes. A program had a file open in mode `"a"` or `"r+"` through `simplecache::` or `filecache::`, and opened it once for reading meanwhile. After the `close`, reads through that cache still gave the old bytes. It takes no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `_open_below` in python/plait/filesystem/_uncached.py drops the cached copy when the file is opened, and not when it is flushed or saved. A read in between caches the old version again.

**Fix.** Open. Not tried. Append and update without a cache, and read such files without one.

**Test.** The case of this name.
