# One dead link between two nodes took an uncontested lock from its live holder

**Found by.** An independent test of the core.

**How it showed.** One of a site's three nodes could no longer send to the cutter. Jobs in mounts at that node then each took a `flock` on a file of their own, and wrote it.
After about 3.3 s their calls failed with `EIO`, and the mount logged "a lock has expired, and another session may have it". All nodes ran, and nobody else wanted those locks.
Under load, an S3 put got a 503 with the same words beside such a link.

[Locks](../../../docs/locks.md#when-something-fails) let a holder lose its lock only if it is silent for 10 s, or if a voter restarts while most are down.

Some of four jobs failed in 4 of 6 runs. With the link up none did, in 4 runs.

**Cause.** By reading: the lock is granted by two voters, and the cutter never hears of it. The session then leaves its stale node. If it moves to the cutter, that node counts one `Yes`,
its own `Unknown`, and no vote from the first node. After `LAST_HOPE`, 1.5 s, `Poll::tally` calls that `Lost`, which is final.
It proves only that this node cannot confirm the grant. The third node could have, and would have mended the cutter's vote.

**Fix.** Open. Not tried. Run the job again.

**Test.** `tests/faults/locks/a_live_holder_keeps_its_lock_beside_one_dead_link.py`.
