# One `cat_ranges` through a cache mixed two versions of a file

**Found by.** An independent test of the fixes of fsspec's caches.

**How it showed.** Another process replaced a file ten times a second. One call through `simplecache::` or `filecache::` gave ranges of two versions, at the first replacement in each of five runs.
Before the caches checked versions, all ranges came from one copy.

**The promise.** `cat` and `cat_ranges` read a container's files [at one cut](../../../docs/fsspec.md).

**Cause.** `_Copies.read` in python/plait/filesystem/_current.py asks for the version, and may download the file, once for each range. `_cat` likewise takes a new view for each file of a list.

**Test.** The case of this name.
