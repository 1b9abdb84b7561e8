# A rename makes a quota count files twice

**Found by** an independent test of quotas.

**How it showed.** A container had 100,001 files and a quota of 120,000. After a large directory was renamed, another job's put got `QuotaError` with a count of about 165,537. It takes a race, so the case tries up to 24 renames.

**Cause.** `Part::ask` reads each page of the count at the newest cut, so it meets renamed files a second time. For a container that is slow to count, `Accounts::decide` refuses without a recount.

**Fix.** All pages of a count are read at one cut. A count takes no lease, so one that outlasts the retention window still goes on at the newest cut.

**Test.** `tests/faults/access/a_rename_does_not_change_the_quotas_count.py`, and `a_rename_during_a_count_changes_nothing` in the simulator.
