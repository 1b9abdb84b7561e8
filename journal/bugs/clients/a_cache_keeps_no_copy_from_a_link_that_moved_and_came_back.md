# A cache kept another file's bytes after a link was rolled back

**Found by.** An independent test of the clients.

**How it showed.** The link `current` went from `v1` to `v2` and back, while `simplecache` downloaded it. Later reads through the cache gave the bytes of `v2`, though the link led to `v1`.

**The promise.** A cache [uses a copy only if it has the file's version](../../../docs/fsspec.md#open-files), so it shows every change.

**Cause.** `_download` in `_current.py` asks for the version before and after the download, which has a view of its own, and stamps the copy if the two agree. `ukey` covers only the file that a link leads to,
so the same version can come back. The stamp then holds until that file or the link changes.

**Fix.** The version and the bytes come from one cut, in `open` as in `cat`.

**Cost.** `open` through a cache takes a view first.

**Test.** The case of this name.
