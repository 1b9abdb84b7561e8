# A restart in a partition renews a used-up quota

**Found by** an independent test of quotas.

**How it showed.** A container was at its quota, and its site restarted while cut off. Every restart allowed the full quota again, to 300 files where 100 were allowed.

**Cause.** Counts are not stored, and at a waiting site `Accounts::decide` treats a missing count as zero.

**Fix.** A cutter that has not caught up counts at its stored cut, and writes at a waiting site go by that. `plait quota` never gives that number. The first write to such a container waits for the count, for at most 2 s. Storing each count would have cost a write a second for each container.

[Further restarts](../stalls/further_restarts_of_a_site_that_waits_give_no_room_back.md) took another fix.

**Test.** `tests/faults/access/a_quota_holds_after_a_restart_in_a_partition.py`.
