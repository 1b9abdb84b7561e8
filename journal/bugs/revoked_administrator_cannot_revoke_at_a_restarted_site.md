# A revoked administrator can revoke, vouch and change the topology at a restarted site

**Found by** a developer, while keeping such an administrator from setting quotas.

**How it showed.** A site was down during a revocation, so `revoke` failed and named its nodes. The site started while cut off. The revoked administrator revoked a user there, and after the heal the other site refused that user too.

**Cause.** The site cannot tell a revoked administrator from a good one, and a good one needs these acts while it waits.

**Fix.** None yet. Holding revocations like quotas was tried and undone. An operator could then no longer bar an intruder's writes before a retirement ends the wait, and a revoked administrator could still vouch first. Left to try: keep the author of each such act, so that it can be undone. No undoing helps with a retirement.

**Test.** `tests/faults/access/revoked_administrator_cannot_revoke_at_a_restarted_site.py`, which is expected to fail.
