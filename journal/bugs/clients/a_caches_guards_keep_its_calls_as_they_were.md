# The guards against outdated copies broke three calls of a cache

**Found by.** An independent test of [that fix](a_cache_shows_its_own_append_or_update.md). None of these was in a release.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `put` of the cache's own copy deleted it, even if the `put` failed. | Each change dropped its target's copy. | A copy that is the source stays. After a failure, reads spare it too. |
| `blockcache` with `compression` gave raw gzip after a change. | It reads a changed file past fsspec's code, which fails with gzip. | It raises `InvalidError`. |
| `cat` of a generator raised `NotFoundError`. | The guard used up the names. | The guard makes a list first. |

**Cost.** None.

**Test.** `tests/test_fsspec_caches.py`.
