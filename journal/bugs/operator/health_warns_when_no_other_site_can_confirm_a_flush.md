# `health` passed while every flush failed

**Found by.** An independent test of the operator's tools.

**How it showed.** The only other site had lost its majority, and its link showed as up.

**Cause.** A cutter without a majority still sends digests.

**Fix.** The status says so for each link, and `health` warns of it.

**Cost.** None.

**Test.** `tests/faults/operator/health_warns_when_no_other_site_can_confirm_a_flush.py`.
