# A valid administrator's revocations and quotas vanished when she was revoked later

**Found by.** An independent test of the fixes for revoked administrators.

**How it showed.** One site was down, and the other restarted. An administrator set a quota there and revoked stolen credentials.
She was later revoked at the same site. When the first returned, the quota was gone and the stolen credentials worked again.

**Cause.** Her acts were still [unchecked](revoked_administrator_cannot_revoke_at_a_restarted_site.md), and all such acts went
with their author, wherever and whenever she was revoked.

**Fix.** A node that takes her first revocation notes a hash of each act that it has of hers, as it
[spares her writes](a_write_from_before_its_users_revocation_shows.md). The limits are the same: her acts still go if the command reaches only
other sites. At first it put them under the name of whoever revoked her, which no
[other revocation](a_second_revocation_that_misses_the_first_lets_no_write_in.md) could take back.

**Test.** The case of this name.
