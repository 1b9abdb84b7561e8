# A lock on a hard link's name has two holders

**Found by** an independent test of locks.

**How it showed.** One mount made a hard link. Programs in that mount and in another both got an exclusive lock on the new name, with `flock` and with `fcntl`.

**Cause.** In the mount that made the link, `Volume::locked_path` locks the inode's first name. The other mount locks the new one.

**Fix.** None yet. Left to try: take the inode's `twins` into account.

**Test.** `tests/faults/locks/a_lock_on_a_hard_links_name_has_one_holder.py`, which is expected to fail.
