# `revoke` succeeds while a site still serves the user

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** One site was out of reach of both the other site and the operator. `revoke` exited 0. The user then connected there, read, and replaced a file, and that write spread after the heal.

**Cause.** One node's confirmation satisfies `Everyone::amend`. `Gossip::tick` admits sessions without word from other sites.

**Fix.** None yet. Left to try: make `revoke` fail when a site has not confirmed.

**Test.** `tests/faults/access/successful_revoke_holds_at_a_site_that_is_cut_off.py`, which is expected to fail.
