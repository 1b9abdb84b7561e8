# After a kill, `simplecache::` served the start of a file as the whole

**Found by.** An independent test of the clients.

**How it showed.** With fsspec 2025.3.0, a process was killed during a download. The next read through the cache gave 4 MiB of 100, with no error.

**Cause.** `get` wrote to the final name, which the cache trusts.

**Fix.** A new local file is written under a temporary name in its folder, and renamed once it is whole. One that exists is still written in place, since it may be a device or have other names.

**Cost.** A rename for each file. A kill leaves a file `.plait-*` behind.

**Test.** The case of this name.
