# Jobs that share a lock file, which its holder removes, exited with 125

**Found by.** An independent test of the fixes.

**How it showed.** Three mounts create, lock, unlink and close one file, and write nothing. Closes failed with `ESTALE`. So did
that of a holder which had written its process id and unlocked before the next one removed the file.

**Cause.** A `close` failed whenever someone else had ended a file that had been changed since its creation, unless a rename had
taken the change along. Setting a new file's mode is such a change, and so is a write that the delete came after.

**Fix.** `Volume::has_ended_whole` also passes a file that was deleted after its last byte, by the order of the keys, if an
`fsync`, a `close` or an unlock had followed that byte. So it does one that was deleted or replaced and given no bytes. That costs two more
questions to the index, once the file has gone. To pass every delete that sorts last would not tell a job that its output went before it had closed it.

**Test.** The case of this name, and `test_a_delete_fails_only_the_writes_to_a_lock_file_that_follow_it` in `tests/test_locks.py`.
