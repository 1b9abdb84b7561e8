# The status said "caught up" after a disk had brought back a write's only copy

**Found by** the simulation, whose oracle then excused 5 s.

**How it showed.** A disk with an unpublished write returned at one site. Another site went on saying "caught up", for up to 4 s if the link failed just then.

**Cause.** The status went by each other site's last digest, which could be from before the call.

**Fix.** A digest says which of the receiver's digests all its nodes have reported after. `plait status` and Python's `status` say "caught up" only once that one is later than the call.
The oracle allows no age any more. It excuses only a disk whose node its site has not heard yet. The metric still goes by the last digests.

**Cost.** A status that ends in "caught up" takes a round trip between sites and about three polls of 80 ms. Any other takes no longer than before.

**Test.** `absent::dead::no_site_is_caught_up_once_a_disk_has_brought_back_a_writes_only_copy` in the simulator.
