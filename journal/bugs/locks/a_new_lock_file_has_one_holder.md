# A new lock file had two holders

**Found by** an independent test of the mount.

**How it showed.** Jobs in two mounts ran `( flock 9; ... ) 9>lock` on a name that did not exist yet, and two were
inside at once.

**Cause.** The later creation replaced the earlier, so one mount had two inodes for the path. It compared owners only
within an inode, and the site does not tell one session's programs apart.

**Fix.** `Volume::obstacle` also compares the inodes that are locked under one path, if another mount has replaced one
of them. A program that holds the old file's lock and asks for the new one's waits for itself.

**Test.** `tests/faults/locks/a_new_lock_file_has_one_holder.py`.
