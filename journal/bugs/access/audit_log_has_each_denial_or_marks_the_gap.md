# The audit log silently omits denials after the 16th

**Found by** an independent test of access control.

**How it showed.** One connection made 40 calls that were denied. The log had 16 of them, and no sign that any were missing.

**Cause.** `Client::deny` logs at most `MOST_LOGGED` events for a connection, and does not count the rest.

**Fix.** The limit is for each second. When that is over, or the connection is, the last of the further denials gets a line that counts the others in `events_lost_before`. An operation's snapshots, which had the same limit, end likewise.

**Test.** `tests/faults/access/audit_log_has_each_denial_or_marks_the_gap.py`.
