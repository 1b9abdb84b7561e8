# An unlock at the limit of ranges lost other files' locks

**Found by** an independent test of the mount.

**How it showed.** With 16,384 ranges under one key, unlocking the middle of one gave `EINVAL`. After 15 s another mount got the lock of a different file, and the holder's next write gave `EIO`.

**Cause.** Only taking a lock checked the limit. The split passed it, and the node refused every renewal from then on.

**Fix.** A session never tells of more ranges than a node takes: at the limit it keeps whole the ranges that it still needs a part of.
A mount refuses an unlock that would split a range there with `ENOLCK`, and changes nothing.

**Cost.** At the limit, a range that is shortened or lowered stays whole for other mounts until a later unlock finds room.

**Test.** `an_unlock_leaves_no_more_ranges_than_a_node_takes` and `an_unlock_splits_no_range_at_the_limit`. Reaching the limit through a mount takes minutes.
