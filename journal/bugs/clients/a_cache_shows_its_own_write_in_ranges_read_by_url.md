# `simplecache` gave old bytes to `cat_ranges` after its own write

**Found by.** An independent test of the clients.

**How it showed.** One process wrote and read `plait://c/f` through one cache. After a second `pipe`, `cat` gave the new bytes, and `cat_ranges` the old ones.

**The promise.** A cache [shows what the process has changed through it by that name](../../../docs/fsspec.md#open-files).

**Cause.** fsspec's `cat_ranges` does not strip the protocol, so it keeps a second copy under the whole URL. `_current` in `_outdated.py` drops only the copy of the stripped name.

**Fix.** Open. Leave out `plait://`.

**Test.** The case of this name, expected to fail.
