# `apply --wait` did not wait for an added site

**Found by** an independent test of the operator's commands.

**How it showed.** It said that all data had its copies while the site held 2%.

**Cause.** A site counts only the copies of its own cut.

**Fix.** `--wait` also waits until each site gives views, hides no write and, for `apply`, has reached the cuts that all had at the start.

**Test.** `tests/faults/operator/apply_waits_for_an_added_site.py`.
