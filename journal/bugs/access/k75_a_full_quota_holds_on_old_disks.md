# A full quota does not hold on old disks

**Found by.** A review of the known issues.

**How it showed.** A site was cut off and got disks from when the container was empty. It took a put beyond the quota.

**Cause.** It goes by the count on its disks.

**Fix.** Open, and no change was built. The site is in the same state as one whose container is still empty, and that one must go on writing in a partition. Nobody else has checked this argument.

**Test.** `tests/faults/access/k75_a_full_quota_holds_on_old_disks.py`.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `a_full_quota_holds_on_old_disks_once_their_site_is_back` asserts that.
