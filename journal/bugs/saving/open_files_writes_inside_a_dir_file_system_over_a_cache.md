# `open_files` over a cache wrote to another path

**Found by.** An independent test of the clients, used together.

**How it showed.** With a `DirFileSystem` over a cache, the file was written without the directory. Over any cache, mode `"w"` also ignored the compression and the encoding.

**Cause.** fsspec's list of files looks down the layers for a cache, and gives that only the top layer's names and the mode.

**Fix.** Over Plait, each file of the list opens and closes itself, as it does without a cache.

**Cost.** The files of a list are downloaded one by one.

**Test.** The test of this name, and `test_open_files_writes_with_its_compression_and_encoding`.
