# Two `DirFileSystem`s could not have transactions at once

**Found by.** A reading of the fix that gave them transactions.

**How it showed.** The second raised "this file system is in a transaction already". In 0.12.0 both ran, though neither held anything back.
Only two of the same folder failed: those of two folders passed with every cache and ten ways to write.

**Cause.** fsspec gives one instance to all who ask for the same folder of the same file system, in any thread.

**Fix.** fsspec does not keep the instances that lie over Plait.

**Cost.** Each `dir::` URL makes a new wrapper. The file system below, with its sessions, is still shared.

**Test.** The test of this name.
