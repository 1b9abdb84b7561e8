# A refused rename left its locks behind

**How it showed.** Python's rename of a directory failed with "not empty", and its process ended. Creations below both directories then waited 10 s.

**Cause.** Dropping a claim only queues its release.

**Fix.** A rename that the site has refused waits for its release before it returns.

**Test.** The case of this name.
