# After a restore, a cache under a read lease lacked a recalled write

**Found by** the simulation (seeds 14002159, 14007359 and 9217655 at `79f33035`).

**How it showed.** In two ways. Two nodes of three were restored while the third, with the only copy left of a recalled write, was down, and they granted leases. Or a lone site was restored to before its first write,
and a recall passed a holder whose lease was still running.

**Cause.** Voters keep leases and recalls only in memory. A new process granted leases once it had asked the nodes that were up. And it took a cut without data for the cluster's first start, after which no old lease can be running.

**Fix.** A voter grants no lease until it is a witness, and has then run a read barrier. After every start it answers no recall for one term.

**Cost.** A mount's first writes wait until 2 s after the first start of a cluster, or of a placement, as they already did after any later start. While a silent node may hide a write, mounts ask the site at each look-up.

**Test.** In the simulation, `read_leases::no_lease_is_granted_while_a_silent_node_may_have_the_only_copy_of_a_recalled_write` and `read_leases::a_site_that_is_restored_to_before_its_first_write_waits_for_the_leases_that_it_has_forgotten`.
