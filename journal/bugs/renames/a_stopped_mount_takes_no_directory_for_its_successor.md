# A mount that had been stopped took a directory for its successor

**Found by.** A review of the fix for removed directories.

**How it showed.** Another writer removed a directory and made it again while a mount was stopped for the retention window. A job
in the old one then emptied a file in the new one.

**Cause.** The mount asked for a delete, and the index had pruned it.

**Fix.** The mount also asks for [evidence that the directory has
lasted](../posix/an_implicit_directory_that_has_gone_is_not_its_successor.md): the record by which it knew it, with no delete since. That
is pruned no later than the delete. The cost is `ESTALE` in a directory that did last, if its record was put again and pruned
while the mount was stopped.

**Test.** The case of this name.
