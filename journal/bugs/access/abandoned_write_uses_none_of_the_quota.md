# An abandoned write used up its session's quota

**Found by** an independent test of access and quotas.

**How it showed.** After a `writer` of 6 MiB ended in an exception, 6 MiB did not fit an empty container of 10 MiB.

**Cause.** The node summed a connection's staged bytes until a commit, and never heard that a write was dropped.

**Fix.** Each staged block says how much its own write has staged, and the node keeps no sum. The commit is held to the quota by
its real size, as before.

**Test.** `tests/faults/access/abandoned_write_uses_none_of_the_quota.py`.
