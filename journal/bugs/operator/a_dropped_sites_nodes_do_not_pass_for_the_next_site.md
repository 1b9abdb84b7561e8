# A dropped site's keys passed for the next site's

**Found by.** An independent test of what the code assumes.

**How it showed.** After `pull` had dropped a site that was too small, its nodes confirmed flushes as the site that was added next.

**Cause.** `grow` took the id after the highest in the topology, and nodes know each other by ids.

**Fix.** The directory's register keeps the highest id that was dropped, and `grow` passes it. A directory that is restored to before then does not know of it.

**Cost.** A dropped site uses up one of the 64 ids.

**Test.** `tests/faults/operator/a_dropped_sites_nodes_do_not_pass_for_the_next_site.py`.
