# A power cut undid a confirmed retirement

**Found by** an independent test of the operator's commands.

**How it showed.** The site came back on the old topology, and waited for the retired one.

**Cause.** A change was confirmed once the cutter had it in memory.

**Fix.** It is confirmed once a majority of the site has synced it, or all nodes that are up.

**Test.** `tests/faults/operator/a_confirmed_retirement_outlasts_a_power_cut.py`.
