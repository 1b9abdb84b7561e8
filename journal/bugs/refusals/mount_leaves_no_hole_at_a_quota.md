# A truncation passed a refused write, and left zeros

**Found by** an independent test of the mount.

**How it showed.** A program wrote 2 MiB past a quota and then set the file's length. Readers saw 2 MiB, half of them zeros.

**Cause.** A truncation carries no data, so the session sent it on behind the refused write.

**Fix.** The mount's writes are one of [the series](put_many_stores_nothing_behind_a_refused_file.md), and it begins another only
when it knows the outcome of all.

**Test.** `tests/faults/refusals/mount_leaves_no_hole_at_a_quota.py`.
