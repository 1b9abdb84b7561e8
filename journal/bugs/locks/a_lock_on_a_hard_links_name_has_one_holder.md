# A lock on a hard link's name has two holders

**Found by** an independent test of locks.

**How it showed.** One mount made a hard link. Programs in that mount and in another both got an exclusive lock on the new name, with `flock` and with `fcntl`.

**Cause.** In the mount that made the link, `Volume::locked_path` locks the inode's first name. The other mount locks the new one.

**Fix.** All names of a file share [its identity](a_lock_follows_a_rename.md), which every mount locks.

**Test.** `tests/faults/locks/a_lock_on_a_hard_links_name_has_one_holder.py`, and `test_a_lock_follows_its_file_to_a_new_name_and_ends_there_too`
in `tests/test_locks.py`.
