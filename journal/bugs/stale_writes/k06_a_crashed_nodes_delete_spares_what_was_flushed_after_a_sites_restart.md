# A crashed node's delete still voided flushed appends if it returned with its whole site

**Found by.** An independent test of the core.

**How it showed.** A node crashed with the only copy of a delete, which was never acknowledged. Another job appended to that file through an open file, and flushed. Seconds later the site's other nodes were
stopped cleanly, and all three started together, as for maintenance. The log was then gone at both sites, and the flushed line was only in `plait lost`.

Flushed data must survive, and the changelog says that such a delete no longer voids later appends.

It showed in 4 of 4 runs. It did not in 2 in which the crashed node started once the others served again, nor in 1 without the delete.
It also showed (1 run) when the others had run for 2 s and waited for another site, so it needs no silent partner.

**Cause.** By reading: `tails::answer` gives `Offset::MAX` until its node has caught up, although that has stored its account of the term. The starting node takes this answer as final, and keeps its batch.

**Fix.** A partner gives its stored account at once. It must have caught up only if the asker's disk is a copy, whose terms may lack later ones.

**Cost.** None. The batch still stays if the partner starts over 1.5 s later.

**Test.** `tests/faults/stale_writes/k06_a_crashed_nodes_delete_spares_what_was_flushed_after_a_sites_restart.py`.
