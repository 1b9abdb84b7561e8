# Removing a file undid its directory's mode and attributes

**Found by** an independent test of the mount.

**How it showed.** A directory existed only through its files. While two sites were cut off, one gave it mode 700 and an extended attribute, and the other then removed one of its files. After the heal both changes were gone.

**Cause.** A mount keeps such a directory from vanishing by putting a record for it, and a put replaces whatever sorts before it, seen or not.

**Fix.** None yet: a record that makes a directory only if the path has nothing was drafted. It adds to the stored format, quotas and full sites do not yet treat it as keeping a directory, and the simulator has not run it.

**Test.** `tests/faults/saving/removing_a_file_keeps_its_directorys_mode_and_attributes.py`, which is expected to fail.
