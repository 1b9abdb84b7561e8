# A retired site behind a gateway went on acknowledging

**Found by** an independent test of the operator's commands.

**How it showed.** Only the gateway stopped.

**Cause.** It halted without telling its neighbours, who had no other way to hear.

**Fix.** A node that hears of its site's retirement from another site passes it on for a second before it stops.

**Test.** `tests/faults/operator/a_retired_site_behind_a_gateway_stops.py`.
