# A lock is stuck while its holder and its node are both silent

**Found by** a review of the manual, which states it as a limit.

**How it showed.** A holder and its home node died in the middle of a write. Six leases later, nobody else could take the lock.

**Cause.** The write may be on that node's disk alone, and must not show after the next holder has looked. So the lock waits until one of
the two answers, or the node is removed.

**Fix.** None yet, and none was built. Nobody else knows the write, so it could only be made void. That takes a stored fence on the lane at every
other disk, which old and empty disks must relearn before they take a copy. [Other ways](../../locks.md#fencing) have the same window.

**Test.** `a_lock_is_freed_while_its_holder_and_its_node_are_silent` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.
