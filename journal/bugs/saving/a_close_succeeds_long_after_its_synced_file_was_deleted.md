# A `close` failed once the delete of its synced file was older than the retention window

**Found by.** An independent test of the mount.

**How it showed.** A job wrote and synced a file, another writer deleted it, and the job closed it much later, with `ESTALE`.

**Cause.** The `close` wanted the path's records to show that the file had lasted until its last write. Those had been pruned.

**Fix.** It asks whether a write is void, by [one rule](a_void_write_fails_its_job_though_the_file_is_then_renamed.md) whose rows are never pruned.

**Test.** The case of this name, which also ends the file by a put and by a rewrite.
