# A database's first mount refuses its own programs while a second one tries

**Found by.** the test suite, on a busy machine.

**How it showed.** A second program in the mount that had an LMDB open got `EBUSY`, at the moment when another mount was refused.

**Cause.** A mount takes the database's shared lock and then looks for other holders. It looked again for each program, and found the lock that the other mount had not yet given back.

**Fix.** A mount that has once been alone does not look again while any of its programs holds the lock. Two mounts that come at once, with no holder, can still both be refused.

**Cost.** None. Later programs save a round trip.

**Test.** The test of this name in `tests/test_mount_databases.py`.
