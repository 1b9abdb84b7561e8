# `get` through a cache mixed versions, and `DirFileSystem` missed dead links

**Found by.** A search for other calls with [the mistake of `cat_ranges`](a_cache_reads_all_ranges_of_a_call_from_one_version.md): those of Plait's methods that a layer does not pass on.

**How it showed.** While a tree's two files were replaced together, `get` through each kind of cache gave one old file and one new. A `DirFileSystem`'s `lexists` denied a link that leads nowhere.

**Cause.** These layers fall back on fsspec's general methods. `get` then asks for each file at a cut of its own, and `lexists` is `exists`. In fsspec 2025.3, `ukey` and `checksum` go by the size and the mtime too.

**Fix.** The layers pass these calls on. A cache never kept what `get` downloads, so it loses nothing.

**Test.** `test_a_download_through_any_layers_is_of_one_cut_and_leaves_nothing_out` and `test_a_dir_file_system_knows_dead_links_and_versions`.
