# Removing a file undid its directory's mode and attributes

**Found by** an independent test of the mount.

**How it showed.** A directory existed only through its files. While two sites were cut off, one gave it mode 700 and an extended attribute, and the other then removed one of its files. After the heal both changes were gone.

**Cause.** A mount keeps such a directory from vanishing by putting a record for it, and a put replaces whatever sorts before it, seen or not.

**Fix.** A new kind of record makes a directory only if the path has nothing at that point in the order. It also spares a file that another
writer has put there. Quotas and full sites let it pass, as they did the put. It adds to the stored format of version 5. The index's model test
draws it; the simulator's workload does not.

**Test.** The case of this name.
