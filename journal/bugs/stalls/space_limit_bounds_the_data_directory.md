# The data directory outgrows `space_limit`

**Found by** an independent test of space.

**How it showed.** With a limit of 64 MiB and tiny files, each node's data directory reached 125 MiB.

**Cause.** `Space` counts the lanes and leaves out the index.

**Fix.** The index counts too, with its write buffers, so a limit now holds fewer small files. It never takes the room for deletes, since it can grow without a write, as when a node takes over a replica. That, and the copy that a merge makes, can still pass the limit for a while.

**Test.** `tests/faults/stalls/space_limit_bounds_the_data_directory.py`.
