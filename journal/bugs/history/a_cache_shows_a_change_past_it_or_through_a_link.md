# fsspec's caches gave old bytes

**Found by.** An independent test of the clients, used together.

**How it showed.** A cache missed its own process's write if that went past it or through a link. So did a read-only cache folder. One process's download could hide another's write
in a shared folder. With `same_names`, a file was given another folder's bytes.

**Cause.** A copy was known only by its name. [The earlier fix](../clients/a_cache_shows_its_own_append_or_update.md) noted the names that had changed, which cannot cover these cases.

**Fix.** Each read asks the site for the file's version, and takes a copy only if its stamp has that version and the inode that was opened. The notes of changes are gone.
The version is not in the copy's name, since `same_names` promises that name. Locks would let a stopped process block the others.

`blockcache::` fetches each block by name into one file, and so can mix versions. It now reads from the site.

**Cost.** A cache does not serve while the site is down, and `blockcache::` saves no transfer. With files of 4 KiB on a loaded machine, in one run each, a hit took 1.4 ms in place of 0.08.
A first `cat` of 300 files took 2.2 s in place of 0.5, since they no longer travel together.

**Test.** The test of this name and those after it in `tests/test_fsspec_caches.py`. `test_a_changed_file_is_cached_again` had required a stale read, and now forbids a second download.
