# One dead link between two nodes kept a released lock from the next program

**Found by.** An independent test of the core.

**How it showed.** The link between two of a site's three nodes failed while a job wrote under `flock`, in a mount at one of them. The job unlocked and closed its file without an error.
In a mount at the other node, `flock` of that file then waited until the link was back, or failed with `ENOLCK` after `--timeout`. All nodes ran, and each reached a majority.

[Locks](../../../docs/locks.md#when-something-fails) allow that error only if most voters are down, or a holder has died or fallen silent.

In 4 of 9 runs the lock stayed out of reach for over 20 s. Where it came and was timed, it took 10 s. With the link up it came within 0.1 s, in 3 of 3 runs.

**Cause.** By reading: the voter beyond the dead link hears neither the release nor `Settled`. The next home node needs that voter for a majority. The hold expires there after 10 s.
If it has a pending write, `Entry::is_unsettled` stays true until the old home node answers `Settle`, which goes over the dead link only.
The third voter knows of the release, but nothing passes that on. The poll ends as `Again`, so the session never tries the node that reaches both.

**Fix.** Open. Not tried. Mend the link.

**Test.** `tests/faults/locks/a_released_lock_is_free_beside_one_dead_link.py`.
