# A writer with `O_TRUNC` and a lock exited with 0, though another site had made its writes void

**Found by.** An independent test of the mount, as a lead.

**How it showed.** During a partition another site started the file over. The job then wrote, and closed after the heal, with no error.

**Cause.** Programs that wait for a lock file open it with `O_TRUNC`, so no rewrite failed such a writer. But nobody at another site waits for its lock.

**Fix.** Once its file has been rewritten, its `fsync` and `close` ask by [one rule](a_void_write_fails_its_job_though_the_file_is_then_renamed.md) too.
Only a rewrite at its own site is passed over.

**Cost.** One read at each such call. Jobs at two sites that write their process ids to one lock file at once can now fail.

**Test.** The case of this name. `waiters_that_truncate_a_lock_file_fail_no_holder` guards the exception.
