# `open_local` failed for a compressed file

**Found by.** An independent test of the fixes of fsspec's caches.

**How it showed.** With `compression`, `open_local` of a `.bz2` or `.xz` file through a cache raised `AttributeError` on Python 3.11. For a `.zip` file it returned the name of the archive's member, which is no local file.

**Cause.** `open_local` returns the `name` of what `open_files` opens. Since that applies its compression through a cache too, this was the decompressor's name, and only some have their file's.

**Fix.** A cache's copy gets the same wrapper around its decompressor as any other of Plait's files, and that has the copy's name. As with other file systems, the copy is still compressed unless the cache itself has `compression`.

**Test.** The test of this name.
