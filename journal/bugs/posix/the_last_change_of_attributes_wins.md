# A `chmod` of an open file could beat another mount's later one

**How it showed.** After `fchmod` had returned, another mount still showed the old mode. The same held for times and extended attributes.

**Cause.** While the mount had the file open for writing, such a change was only queued, and did not ask what other mounts had announced.

**Fix.** Only a change of size through an open file counts as a write. Every other asks first, and waits for its acknowledgement.

**Cost.** A file that is created, written, dated, given a mode and closed, as by `tar`, took 17.2, 6.4 and 8.4 ms against 9.7, 4.9 and 5.5 in 0.8.0: alternating runs of debug builds at a load of 45 to 60.

**Test.** `test_the_last_change_of_attributes_wins_though_a_mount_has_the_file_open` in `tests/test_mount_promises.py`.
