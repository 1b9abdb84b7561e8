# A mount took what its rename brought for what had been there

**Found by.** An independent test of the mount.

**How it showed.** After `cp -al current backup`, another writer removed `current`, and the mount renamed `staging` to that name.
A write to `current/f` then overwrote the backup. Likewise a job that still sat in a removed directory below the target overwrote
a new file.

**Cause.** The inodes below the target stayed, unless the mount had one for the source as well. The rename began every file under
the mount's own session, so they passed for untouched.

**Fix.** A rename ends all inodes below its target, where it has found nothing.

**Test.** The case of this name, and `a_removed_directory_is_not_the_one_that_its_own_mount_renames_there`.
