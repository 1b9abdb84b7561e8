# A valid administrator's revocations and quotas vanished when she was revoked later

**Found by.** An independent test of the fixes for revoked administrators.

**How it showed.** One site was down, and the other restarted. An administrator set a quota there and revoked stolen credentials.
She was later revoked at the same site. When the first returned, the quota was gone and the stolen credentials worked again.

**Cause.** Her acts were still [unchecked](revoked_administrator_cannot_revoke_at_a_restarted_site.md), and all such acts went
with their author, wherever and whenever she was revoked.

**Fix.** A node that takes her first revocation puts the acts that it has of hers under the name of whoever revokes her, as it
[spares her writes](a_write_from_before_its_users_revocation_shows.md). They are then checked as his. The limits are the same: her
acts still go if the command reaches only other sites.

**Test.** The case of this name.
