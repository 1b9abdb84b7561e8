# A mapping keeps old pages after a lock or a marker

**Found by** an independent test of the mount.

**How it showed.** Two mounts added to a counter in turn, one through a mapping. It ended at 55 and not 72.

**Cause.** The mount checked its pages once for each cut. The first news of a cut could be checked against a watch that was behind, and later news of that cut started no check.

**Fix.** With read leases, each write that the session sees for the first time starts a check, and so does each lock.

**Cost.** More passes over the open files, most of them from memory.

**Test.** `tests/faults/mount/a_mapping_shows_what_was_closed_before_a_marker_or_a_lock.py`.
