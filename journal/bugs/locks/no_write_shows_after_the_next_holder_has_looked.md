# A dead holder's write shows under the next holder

**Found by** an independent test of locks, which showed a documented limit on real processes.

**How it showed.** All three nodes of a site went down during a holder's write, and one started late. The next holder of the exclusive lock read the old contents. When the third node returned, the dead holder's line appeared in the file.

**Cause.** Voters track writes under way only in memory. After the restart, `Roundup::has_heard_enough` does without the absent node, and the end of its lane is not fenced.

**Fix.** Grants wait for a [proof](../../locks.md#proofs) once most of a panel has restarted. So a site that comes back with a node
absent has no locks and no exclusive creation until that node returns or is removed, or an operator vouches.

**Test.** `tests/faults/locks/no_write_shows_after_the_next_holder_has_looked.py`, and in the simulation
`a_write_that_a_power_cut_left_on_one_disk_does_not_show_behind_the_next_holder`.
