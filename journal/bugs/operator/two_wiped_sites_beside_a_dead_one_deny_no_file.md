# Two wiped sites beside a dead third denied a flushed file

**Found by.** Reading, and then a case.

**How it showed.** After 3 s both served as empty, and a read said that the file does not exist.

**Cause.** Each took the other's answer, since they look just like the first two sites of a new cluster.

**Fix.** Empty sites no longer count for each other while a site is silent. [The design](../../one-gate-for-catching-up.md#whose-answer-counts).

**Cost.** A new cluster serves reads only once all its sites have started, or after a `vouch` for one. Its first site alone already needed that.

**Test.** `tests/faults/operator/two_wiped_sites_beside_a_dead_one_deny_no_file.py`.
