# A dropped site joined by itself, and got all data

**Found by.** Reading, and then a case.

**How it showed.** A site was added to the directory and installed, and `pull` dropped it, as the advice of `apply` says. When its machines started, the cluster took their topology and shipped them a file.

**Cause.** Their keys stayed valid, and a new site may bring the topology that adds it.

**Fix.** The register lists an added site's keys until the cluster is known to have taken the site. `pull` revokes those of a site that it drops, if every other site answers.
Revoking the keys of every site that a pull drops was rejected: a pull from a restored site would shut out a live one.

**Cost.** To add such a site after all, run `grow` again. A site that 0.12.0 added is not listed.

**Test.** `tests/faults/access/a_dropped_sites_nodes_cannot_join.py`.
