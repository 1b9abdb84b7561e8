# The data directory outgrows `space_limit`

**Found by** an independent test of space.

**How it showed.** With a limit of 64 MiB and tiny files, each node's data directory reached 125 MiB.

**Cause.** `Space` counts the lanes and leaves out the index.

**Fix.** None yet. Left to try: count the index too.

**Test.** `tests/faults/stalls/space_limit_bounds_the_data_directory.py`, which is expected to fail.
