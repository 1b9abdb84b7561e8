# An open view expired at a node that had lost its peers

**Found by.** An independent test of stalls.

**How it showed.** A running job's view expired once its node had been cut off for a lease's term.

**Cause.** The site goes on without a silent machine on the assumption that its sessions have moved. This node answered their
pings, so they stayed.

**Fix.** A stale node sends a session away once it has had its lease for a quarter of a term. Sooner, sessions at a site with no
majority would do little but move.

**Test.** `tests/faults/stalls/an_open_view_outlasts_its_nodes_isolation.py`.
