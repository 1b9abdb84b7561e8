# One `cat_ranges` through a cache mixed two versions of a file

**Found by.** An independent test of the fixes of fsspec's caches.

**How it showed.** Another process replaced a file ten times a second. One call through `simplecache::` or `filecache::` gave ranges of two versions, at the first replacement in each of five runs.
Before the caches checked versions, all ranges came from one copy.

**The promise.** `cat` and `cat_ranges` read a container's files [at one cut](../../../docs/fsspec.md).

**Cause.** `_Copies.read` in python/plait/filesystem/_current.py asked for the version, and might download the file, once for each range. `_cat` likewise took a new view for each file of a list.
So did `blockcache::`, the `DirFileSystem` of fsspec 2025.3, and a `get` with `compression`.

**Fix.** A call through a cache of whole files lists, checks and downloads through a stand-in for all layers, whose lowest has one view of each container. It opens each file once.
`ukey` and open files use that view. The other layers hand the whole call down.

A long call can now download a version that is no longer the present one. It reads that and does not put it in the cache's folder, where `open_local` may have given another program the name of a newer copy.

**Cost.** Medians of 21 calls on current copies of 4 KiB, with three nodes on 32 cores under a load of 88:

| Call | Before | After |
| --- | --- | --- |
| `cat_ranges`, 50 ranges of one file | 69 ms | 1.3 ms |
| `cat`, 50 files | 61 ms | 36 ms |
| `cat`, one file | 1.0 ms | 1.6 ms |

**Test.** The case of this name, `test_one_call_reads_one_cut_through_any_layers`, `test_files_that_are_unpacked_on_their_way_come_from_one_cut` and `test_a_call_that_reads_an_older_cut_leaves_a_newer_copy`.
