# `rotate --finish` can succeed without revoking the old key

**Found by** an independent test of the operator's tools.

**How it showed.** The operator moved a new key file to its machine, leaving no copy. `rotate --finish` reported success at all three nodes, yet a node with the old key could still join.

**Cause.** When a node's `node.pem` is absent from the deployment directory, `revoke_earlier` passes over that node, and `Uptake::wait` is content with any key.

**Fix.** None yet. Left to try: fail when the file is absent.

**Test.** `tests/faults/access/rotate_finish_revokes_or_fails.py`, which is expected to fail.
