# A stale directory took back a declared loss

**Found by** an independent test of the operator's commands.

**How it showed.** After `grow` from a restored directory, the range was missing again.

**Cause.** Nodes took any higher version from a peer.

**Fix.** See [witnesses](../../witnesses.md#topologies).

**Test.** `tests/faults/operator/a_stale_directory_takes_back_no_loss.py`.
