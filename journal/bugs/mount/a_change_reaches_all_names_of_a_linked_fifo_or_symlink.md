# A hard link to a FIFO or a symbolic link is a copy in other mounts

**Found by** an independent test of the mount.

**How it showed.** A time that was set through one name did not show under the other.

**Cause.** Only regular files had an identity and a list of names.

**Fix.** All kinds but directories have them. Links that an earlier release made stay copies.

**Cost.** About 80 bytes in the record of a renamed symbolic link.

**Test.** `tests/faults/mount/a_change_reaches_all_names_of_a_linked_fifo_or_symlink.py`.
