# Adding machines takes locks from live holders

**Found by** an independent test of locks.

**How it showed.** After `grow` added three machines, another mount could take 12 to 27 of 100 held locks. All writes through the holders' mount then failed with `EIO`. Replacing a dead machine also lost locks.

**Cause.** A node that had left a lock's panel heard nothing of it in its own recovery, doubted the hold, and then told the new members so.
The number of witnesses that a hold needed also rose with the panel, before the new members could be any.

**Fix.** A node doubts only holds in its own panels, and speaks for the others until the site's nodes have all recovered. For that
time the witnesses that sufficed under the earlier panels suffice, if too few nodes are silent to have ended the hold. New nodes recover without being asked.

**Test.** `tests/faults/locks/locks_outlast_growth.py`, and in the simulation `locks_stay_held_when_their_voter_groups_grow_beside_a_silent_node`.
