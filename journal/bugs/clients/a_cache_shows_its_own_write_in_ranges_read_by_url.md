# `simplecache` gave old bytes to `cat_ranges` after its own write

**Found by.** An independent test of the clients.

**How it showed.** One process wrote and read `plait://c/f` through one cache. After a second `pipe`, `cat` gave the new bytes, and `cat_ranges` the old ones.

**The promise.** A cache [shows what the process has changed through it by that name](../../../docs/fsspec.md#open-files).

**Cause.** fsspec's `cat_ranges` does not strip the protocol, so it keeps a second copy under the whole URL. Plait dropped only the copy of the stripped name.

**Fix.** Every read strips the name, and [checks its copy's version](../history/a_cache_shows_a_change_past_it_or_through_a_link.md).

**Test.** The case of this name.
