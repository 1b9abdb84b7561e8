# A node took another cluster's data directory

**Found by.** An independent test of the operator's tools.

**How it showed.** A node was given the directory of its namesake in a trial cluster. The trial's writes and deletes entered the
real one at every site.

**Cause.** `identity` named only a site's and a node's number.

**Fix.** It also names the cluster, after its authority, so deployments of earlier releases need no new setting. `authority drop`
notes the dropped name in `authority.former`, and nodes' key files repeat it, so a backup of any age still opens. A directory that
no node of version 5 has opened names no cluster, and cannot be told from the cluster's own.

**Test.** `tests/faults/operator/another_clusters_data_is_refused.py`; `a_node_knows_every_name_that_its_cluster_has_had` in
`crates/net/tests/keys.rs`.
