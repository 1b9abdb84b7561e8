# `find` in an early session read from several cuts

**Found by.** An independent test of the core.

**How it showed.** One `find` gave files under both the old and the new name of a folder.

**Cause.** Searches and histories had a second way to ask, which took a fixed early view for none.

**Fix.** That way is gone, and they ask as all other reads do.

**Cost.** None.

**Test.** The case of this name.
