# pyarrow's `copy_files` fails through two caches

**Found by** an independent test of the fix for [a copy's names](pyarrows_copy_files_takes_its_names_literally.md).

**How it showed.** Within `simplecache::filecache::plait://`, each `copy_files` raised a bare `NotImplementedError`. It works through one cache, and did through two before that fix and in 0.12.0.

**The promise.** Methods act [as on the local file system](../../../docs/fsspec.md).

**Cause.** `_Reporting.copy` in `_arrow.py` calls `cp_file` on the top layer. A cache looks that up in the class of the layer below, and a second cache's class has only fsspec's abstract one.

**Fix.** It calls the lowest layer's.

**Cost.** None.

**Test.** The case of this name.
