# A revoked administrator could revoke at a restarted site

**Found by.** A developer, while keeping such an administrator from setting quotas.

**How it showed.** A site was down during a revocation, so `revoke` failed and named its nodes. The site started while cut off.
The revoked administrator revoked a user there, and after the heal the other site refused that user too.

**Cause.** The site cannot tell a revoked administrator from a good one, and a good one needs these acts while it waits. They
joined the policy for good, with no word of their author.

**Fix.** A node that has had no other site's revocations since it started keeps each act under its author (`Policy::unchecked`).
It is in force, and spreads in that form. A join drops it if its author is revoked for good, and a node that has heard another
site makes it final. Vouching does not count as hearing. Holding such acts instead was tried and undone: an operator could then
neither bar an intruder nor lift a quota. Costs: the policy's slot has version 2. A good administrator's unchecked acts go too if
she is revoked before the sites meet, [only at other sites](a_valid_administrators_acts_outlast_her_later_revocation.md). A site with unchecked acts cannot tell an older release its past.

**Test.** `tests/faults/access/revoked_administrator_cannot_revoke_at_a_restarted_site.py`, and
`access::a_revoked_administrators_acts_at_a_restarted_site_are_undone` in the simulator.
