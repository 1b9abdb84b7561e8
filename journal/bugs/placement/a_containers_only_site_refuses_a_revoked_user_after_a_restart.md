# A container's only site serves a user who was revoked while it was down

**Found by.** An independent test of placed containers.

**How it showed.** The site was down during `revoke`, and started cut off. After 3 s she read and replaced a file.

**Cause.** No word of the revocation can reach it.

**Fix.** Open. Take a second run in which nobody is revoked. Every file and message at the site is the same in both, so it refuses her in one only if it refuses all users in the other. And a placed container is promised never to wait for a site outside its list. Withholding only her writes fails for the same reason: in the second run they must show.

**Cost.** None.

**Test.** `tests/faults/placement/a_containers_only_site_refuses_a_revoked_user_after_a_restart.py`.
