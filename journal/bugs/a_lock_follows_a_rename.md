# A lock does not follow a rename

**Found by** a review of the manual, which states it as a limit.

**How it showed.** One mount locked a file and renamed it. Another mount then got an exclusive lock on it under the new name.

**Cause.** A lock's key is its file's path.

**Fix.** Before a mount renames a file that it has locked, or a directory above, it takes the same lock under the new name. The old name stays
locked, since others may have opened the file by it.

Two cases are open. A rename by anyone else does not move the lock, though the holder's writes to that file then fail. And the lock does not follow onto a name
that another mount has locked, since `rename` must not wait for the file that it replaces. Both need a key that outlasts a rename, and no
file has one: its lineage begins anew.

**Test.** `test_a_lock_follows_its_file_to_a_new_name_and_ends_there_too` in `tests/test_locks.py`. In `tests/test_known_issues.py`,
`test_a_lock_follows_a_rename_in_another_mount` is expected to fail.
