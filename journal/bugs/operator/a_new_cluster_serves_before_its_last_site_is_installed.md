# A new cluster whose topology had changed served nothing until its last site was installed

**Found by.** An independent test of the rules for catching up.

**How it showed.** `vouch` is promised to end a site's wait. After one `grow` or `admin cap` before the first start had ended, two
of three new sites heard each other and served nothing, and both refused `vouch`. It takes no fault. It showed in 3 of 3 runs,
and not in the one without the change. The last release serves.

**Cause.** `Question::is_answered` and `holdup_despite_vouch` take any version of the topology above 1 for a sign that the cluster has a past.

**Fix.** Only a placement takes a changed topology for a sign that some site has served. [The design](../../one-gate-for-catching-up.md).

**Test.** tests/faults/operator/a_new_cluster_serves_before_its_last_site_is_installed.py
