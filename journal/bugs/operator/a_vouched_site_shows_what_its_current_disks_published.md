# After a true `vouch`, published files did not exist

**Found by.** The simulation, and then an independent test on real nodes.

**How it showed.** Sessions that were waiting at the vouch missed files for some seconds.

**Cause.** A returning disk had superseded the newer cut, and the vouch skipped the wait for that cut's batches.

**Fix.** A vouch stands in only for the other sites' answers. [The design](../../one-gate-for-catching-up.md).

**Cost.** A few rounds.

**Test.** `tests/faults/operator/a_vouched_site_shows_what_its_current_disks_published.py`.
