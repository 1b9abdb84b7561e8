# After a true `vouch`, a site that was still filling denied flushed files

**Found by.** An independent test of the operator's tools.

**How it showed.** A site that was copying a container lost power and its link. Its disks were current, so the operator vouched. It then said that a flushed file did not exist.

**Cause.** A vouch ended every wait, also that of a zone in which no disk had ever caught up.

**Fix.** There it ends only the wait for the site's own absent nodes. [An added site's ordinary containers](../operator/a_true_vouch_lets_no_added_site_deny_flushed_files.md) have a like rule. [The design](../../one-gate-for-catching-up.md).

**Cost.** Such a site serves that container only once it hears a site that has it, or the others are retired.

**Test.** `tests/faults/placement/a_true_vouch_lets_no_filling_site_serve.py`.
