# A change of gateways cut off an outbound-only site

**Found by** an independent test of the operator's commands.

**How it showed.** After the only gateway of the other site was replaced, nothing crossed in either direction.

**Cause.** The outbound-only site dials only the gateways that it knows, and the other site used only connections to the new one.

**Fix.** A command refuses a change that keeps none of the gateways which such a site dials, while that site is linked and the operator cannot tell it.
Replacing the last gateway takes two steps.

**Test.** `tests/faults/operator/an_outbound_only_site_learns_of_a_new_gateway.py`.
