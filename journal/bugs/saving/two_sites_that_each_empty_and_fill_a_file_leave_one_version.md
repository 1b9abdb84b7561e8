# Two sites each empty and fill a file, and it ends with both outputs

**Found by** an independent test of the mount.

**How it showed.** In a partition one site runs `: > out; echo a >> out`, and then the other `truncate -s 0 out; echo b >> out`. The file has both lines, where 0.7.0 leaves the second. Writes by path that the truncation had erased can return too.

**Cause.** `truncate` opens without `O_APPEND`, so the unseen rewrite [voids it](two_sites_that_each_save_a_file_leave_one_version.md), and the status lists that. The appends stay.

**Fix.** When it truncates, the mount cannot tell `truncate` from `sort -o`, whose writes must go with its truncation. [The last truncation wins](../../last-truncation.md), which suits both.

**Test.** The case of this name.
