# Two sites that had never served waited for each other for good

**Found by** the simulation (seed 22000374 at `8f54e800`). No release had it.

**How it showed.** A third site was destroyed and the topology changed, before the other two had caught up for the first time. Each answered the other, and both went on waiting for another site.

**Cause.** `63af192e` took a topology above version 1 as proof that some site had served, so the answer of an empty site did not count.

**Fix.** That holds only for a placed container (`4847c717`). But [two wiped sites look the same](../operator/two_wiped_sites_beside_a_dead_one_deny_no_file.md), so such sites wait again, on purpose. Each then needs a vouch: one for the other alone did not end its wait.

**Cost.** See [the gate](../../one-gate-for-catching-up.md).

**Test.** `wiped::two_sites_that_have_never_served_start_beside_a_silent_one_once_they_are_vouched_for` in the simulation.
