# A void write exited with 0 if its path was deleted later

**Found by.** An independent test of the fix for lock files.

**How it showed.** Another site replaced an open file, the job wrote and synced, and the new file was deleted. `close` succeeded
and `plait run` exited with 0, though the status listed the write as void.

**Cause.** [That fix](../locks/a_lock_file_that_its_holder_removes_fails_no_job.md) took any later delete of the path for the end of this
file.

**Fix.** The index also says whether a put or rewrite came before the file's last bytes. That costs one more read, at the close of a file
that someone else has ended.

**Test.** The case of this name, and `a_void_write_fails_its_job_whatever_follows`.
