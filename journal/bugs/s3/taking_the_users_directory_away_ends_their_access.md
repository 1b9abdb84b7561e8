# Users kept their access when their directory was taken away

**Found by.** An independent test of the S3 endpoint.

**How it showed.** Their keys still read and deleted objects.

**Cause.** A reload that could not list the directory kept the users that it had.

**Fix.** It then has none, unless the process only lacked descriptors or memory.

**Cost.** None.

**Test.** `tests/faults/s3/taking_the_users_directory_away_ends_their_access.py`.
