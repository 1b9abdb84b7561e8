# Nodes took another cluster's index

**Found by.** An independent test of what the code assumes.

**How it showed.** Every listing timed out, and `health --strict` passed.

**Cause.** A new data directory may have an `index/` already, and nothing in that named its cluster.

**Fix.** `index/` has a copy of `identity`. A node refuses another cluster's, and in a new directory one with shards and no name.

**Cost.** None.

**Test.** `tests/faults/store/a_new_cluster_takes_no_old_clusters_index.py`.
