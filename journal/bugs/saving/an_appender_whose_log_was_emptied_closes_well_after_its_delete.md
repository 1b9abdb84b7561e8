# An appender's `close` failed if its log had been emptied and then deleted

**Found by.** An independent test of the mount.

**How it showed.** Another site ran `: > log`, the job appended and synced, and the log was deleted. The line had been in the log, and `close` failed.

**Cause.** [An earlier fix](a_void_write_fails_its_job_though_the_path_is_deleted_later.md) took any rewrite for a replacement. A rewrite voids no append.

**Fix.** A `close` and the status go by [one rule](a_void_write_fails_its_job_though_the_file_is_then_renamed.md).

**Test.** The case of this name.
