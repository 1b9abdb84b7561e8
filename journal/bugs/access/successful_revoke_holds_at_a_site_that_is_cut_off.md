# `revoke` succeeds while a site still serves the user

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** One site was out of reach of both the other site and the operator. `revoke` exited 0. The user then connected there, read, and replaced a file, and that write spread after the heal.

**Cause.** One node's confirmation satisfies `Everyone::amend`. `Gossip::tick` admits sessions without word from other sites.

**Fix.** `revoke` exits 0 only when every node has the revocation on disk, and otherwise names those that lack it. One node at each site canvasses the members that the command did not reach, so that gateways cause no failure and a stale directory no success. The cost: with one node down, `revoke` takes 3 s longer and exits 1, though all others enforce it.

**Test.** `tests/faults/access/successful_revoke_holds_at_a_site_that_is_cut_off.py`.
