# A lock did not follow a rename

**Found by** a review of the manual, which stated it as a limit.

**How it showed.** One mount locked a file, and anyone renamed it. Another mount then got an exclusive lock on it under the new name.

**Cause.** A lock's key was its file's path, and a file's lineage begins anew with each rename.

**Fix.** A file has an identity: a hash of where and when it began, which the put of a rename or a link stores as hidden metadata. A mount locks the
name, and then the identity. The name is still needed, since two who create a lock file at once each take it for their own. It is given back once the holder's
mount has moved or unlinked it and the file lives on.

Each lock now takes two questions in turn, a holder's writes are put to two panels, and a session may hold 8,192 keys. The first lock of a new file waits until its creation is sent. A
renamed file's record grows by 21 bytes. Files that an earlier release renamed count as new at their present path.

The first fix had the holder's mount lock each name that it gave the file. That missed others' renames and a rename onto a locked name, ended in `ENOLCK` after a dozen
renames of a directory with 300 locked files, and kept an unlinked hard link locked.

The identity [has since been widened](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md), for holders that take a later write for the beginning.

**Test.** In `tests/test_locks.py`, `test_a_lock_follows_a_rename_in_another_mount` and the four after it, and `test_a_lock_follows_its_file_to_a_new_name_and_ends_there_too`.
