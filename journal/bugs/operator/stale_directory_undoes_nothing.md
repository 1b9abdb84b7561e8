# A stale directory dropped a site

**Found by** an independent test of the operator's commands.

**How it showed.** After `grow` from a restored directory, two sites forgot the third, whose writes never shipped.

**Cause.** Nodes took any higher version, from a peer or from their file.

**Fix.** See [witnesses](../../witnesses.md#topologies).

**Test.** `tests/faults/operator/stale_directory_undoes_nothing.py`.
