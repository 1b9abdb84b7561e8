# After a disk loss, an exclusive create is won twice

**Found by** an independent test of locks, of an outcome that the checkers excuse.

**How it showed.** Twelve names were created and published while one node was down and the site was cut off. Then the second node lost its disk, the third paused, the first two started and the link healed. All twelve were created again, replacing the first files.

**Cause.** `CatchUp::holdup` lets the stale node and the empty one publish, trusting a site that never saw the writes. `Recovery::advance` and `Roundup::has_heard_enough` count the empty node's answer and do without the paused one.

**Fix.** The first cause went with [that of a hidden published write](../views/a_published_write_shows_while_one_disk_with_its_cut_is_sound.md): the two
nodes now wait for the third. Grants also wait for a [proof](../../locks.md#proofs), to which the empty node is no witness.

**Test.** `tests/faults/locks/one_creator_wins_after_a_disk_loss.py`.
