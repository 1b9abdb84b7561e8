# pyarrow's `copy_files` takes a missing name for a pattern

**Found by** an independent test of the fix for [a copy's modes](pyarrows_copy_files_keeps_a_private_file_private.md).

**How it showed.** Within one file system, `copy_files("c/in/part[1]", "c/out")` succeeded though there was no such file, and copied `part1` to `out/part1`. A copy onto a directory succeeded too, and put the file inside.
Between unequal file systems both fail. They succeeded in 0.12.0, and failed until that fix.

**The promise.** Methods act [as on the local file system](../../../docs/fsspec.md), and pyarrow's own takes names literally. A copy that returns has made its target.

**Cause.** Between equal file systems Arrow calls its handler's `copy_file`, which calls fsspec's `copy`. That expands patterns and enters directories, where `cp_file` would not.

**Fix.** Arrow gets one stand-in for both ends, whose `copy` is `cp_file`. Like any copy within Plait, it is not held back by a transaction.

**Cost.** None.

**Test.** The case of this name.
