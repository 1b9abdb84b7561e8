# fsspec's `mv` into another placement lost a flushed file with its site

**Found by.** An independent test of placement.

**How it showed.** The removal reached another site and the copy did not. Then the site was lost.

**Cause.** The move relied on a cause, and causes do not cross placements.

**Fix.** It flushes the copy before it removes anything, unless the target has only one site.

**Cost.** Such a move waits for another site. In a partition it fails, and leaves both files.

**Test.** The case of this name.
