# The audit log silently omits denials after the 16th

**Found by** an independent test of access control.

**How it showed.** One connection made 40 calls that were denied. The log had 16 of them, and no sign that any were missing.

**Cause.** `Client::deny` logs at most `MOST_LOGGED` events for a connection, and does not count the rest.

**Fix.** None yet. Left to try: report the omitted ones in `events_lost_before`.

**Test.** `tests/faults/access/audit_log_has_each_denial_or_marks_the_gap.py`, which is expected to fail.
