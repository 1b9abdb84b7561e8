# A node's audit log lacked a revocation

**Found by.** Reading, after [the same race for admissions](every_node_audits_an_admission.md).

**How it showed.** A node that had heard of the revocation from a neighbour logged only that the policy was confirmed. Quotas and settings of history took the same path.

**Cause.** An entry named what was new to the policy in force.

**Fix.** It names what is new since the node's start and its earlier entries.

**Cost.** A second copy of the policy in memory.

**Test.** `tests/faults/access/every_node_audits_a_revocation.py`.
