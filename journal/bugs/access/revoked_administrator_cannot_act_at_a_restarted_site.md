# A revoked administrator can act at a restarted site

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** A site was down during a revocation, and started while cut off. The revoked administrator set a quota of one byte there. After the heal, that quota made every put fail at the site that had confirmed the revocation.

**Cause.** `Guard::judge` admits sessions at a waiting site, and their `Call::Amend` takes effect and spreads immediately. Writes are checked again later, but amendments are not.

**Fix.** The quota is undone, [as her revocations are](revoked_administrator_cannot_revoke_at_a_restarted_site.md). An earlier fix refused quotas at such a site, which kept a good operator from lifting one.

**Test.** `tests/faults/access/revoked_administrator_cannot_act_at_a_restarted_site.py`.
