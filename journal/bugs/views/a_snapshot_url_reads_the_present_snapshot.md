# A snapshot's URL kept reading a deleted snapshot

**Found by** an independent test of the Python package.

**How it showed.** After the name was given to a new snapshot, a process got the old bytes, and later `ExpiredError`.

**Cause.** Its session resolved the name once.

**Fix.** Each call checks that the name still means that snapshot, at the cost of one more request.

**Test.** The case of this name.
