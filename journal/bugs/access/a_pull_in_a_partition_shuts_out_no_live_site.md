# A pull in a partition revoked the keys of a running site

**Found by.** An independent test of the operator's tools.

**How it showed.** A site was added, and applied from a copy of the directory while Arden was down. Then `pull` ran in the first directory, and reached only Arden.
It revoked the new site's keys, though it should do that only for a site that was never applied. Once the sites met, the new one acknowledged a write that did not reach Brisk.
It showed in 2 of 2 runs, in neither of 2 without the pull, and not in one run of 0.12.0.

**Cause.** `after_pull` takes a site for dropped if the sites that answered lack it, even if others were silent. It came with [the fix for dropped sites](a_dropped_sites_nodes_cannot_join.md).

**Fix.** `pull` revokes only if every site has answered, and otherwise says to run it again.

**Test.** `tests/faults/access/a_pull_in_a_partition_shuts_out_no_live_site.py`.
