# A new view expires in a short outage

**Found by** an independent test of views.

**How it showed.** With a retention window under a minute, a client opened a view and soon lost its connection for 50 s. Reading the view then raised `ExpiredError`, though leases are promised for 60 s. A view that was 70 s old survived.

**Cause.** After a connection closes, `Leases::expire` keeps its lease for no longer than it had already lasted. The rule is for commands that have finished, and cannot tell them from broken connections.

**Fix.** None yet. Left to try: tell the two apart.

**Test.** `tests/faults/stalls/a_new_view_outlasts_a_short_outage.py`, which is expected to fail.
