# A restart in a partition renews a used-up quota

**Found by** an independent test of quotas.

**How it showed.** A container was at its quota, and its site restarted while cut off. Every restart allowed the full quota again, to 300 files where 100 were allowed.

**Cause.** Counts are not stored, and at a waiting site `Accounts::decide` treats a missing count as zero.

**Fix.** None yet. Left to try: store the last count.

**Test.** `tests/faults/access/a_quota_holds_after_a_restart_in_a_partition.py`, which is expected to fail.
