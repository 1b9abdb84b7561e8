# A new view expires in a short outage

**Found by** an independent test of views.

**How it showed.** With a retention window under a minute, a client opened a view and soon lost its connection for 50 s. Reading the view then raised `ExpiredError`, though leases are promised for 60 s. A view that was 70 s old survived.

**Cause.** After a connection closes, `Leases::expire` keeps its lease for no longer than it had already lasted. The rule is for commands that have finished, and cannot tell them from broken connections.

**Fix.** The rule now applies only to a lease that was taken on a cut beyond the window, which is all that a run of commands needs to hold the floor for ever. Any other lasts its whole term, counted from when its next renewal was due. A session also tells of a lease at once if it has just given up its last. So under a window of less than a minute, a command that ends with a view open can delay freeing by a term.

**Test.** `tests/faults/stalls/a_new_view_outlasts_a_short_outage.py`; `a_run_of_short_sessions_at_one_cut_does_not_hold_the_floor` and `a_view_that_closely_follows_another_outlasts_a_stop_within_the_term` in the simulator.
