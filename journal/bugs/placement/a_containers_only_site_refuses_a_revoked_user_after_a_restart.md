# A container's only site serves a user who was revoked while it was down

**Found by.** An independent test of placed containers.

**How it showed.** The site was down during `revoke`, and started cut off. After 3 s she read and replaced a file.

**Cause.** No word of the revocation can reach it.

**Fix.** Open. Take a second run in which nobody is revoked. Every file and message at the site is the same in both, so it refuses her in one only if it refuses all users in the other. And a placed container is promised never to wait for a site outside its list. Withholding only her writes fails for the same reason: in the second run they must show.

**Cost.** None.

**Test.** `tests/faults/placement/a_containers_only_site_refuses_a_revoked_user_after_a_restart.py`.

## A second look at the proof

The two runs cannot be told apart, so some promise must go. But the brief's need not. A site that has restarted and is cut off could treat such a container as it treats the others:
acknowledge plain writes, serve no reads, and withhold hers later. That keeps local writes and the revocation, and breaks only the manual's promise that a placed container waits for no outside site.
So the proof shows a conflict between two promises of the manual, and not that no rule exists. That trade has not been made.

K151 differs: its site never restarts, so it has shown her writes to other readers before it can know. Hiding them later would take views back, and refusing all users after some time would stop a partition's local writes.
