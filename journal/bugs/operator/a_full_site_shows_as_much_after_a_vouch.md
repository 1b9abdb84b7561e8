# A true vouch took a full site back in time

**Found by.** An independent test of the rules for catching up.

**How it showed.** Views are promised never to go backward. A full site was cut off and restarted on its own disks. After `vouch`,
new sessions lacked files that the site had shown, and saw one that it had shown as deleted. It showed in 2 of 2 runs, and not in
the one with room. The last release shows the same files as before.

**Cause.** By the code, a full site's cut is suspect, since it takes batches whose bytes the site lacks. `weigh_vouch` then counts it as
superseded and starts over, and only another site can bring those batches back into the cut.

**Fix.** A vouched site keeps its cut if it has all the records. [The design](../../one-gate-for-catching-up.md).

**Test.** tests/faults/operator/a_full_site_shows_as_much_after_a_vouch.py
