# `rotate --finish` can succeed without revoking the old key

**Found by** an independent test of the operator's tools.

**How it showed.** The operator moved a new key file to its machine, leaving no copy. `rotate --finish` reported success at all three nodes, yet a node with the old key could still join.

**Cause.** When a node's `node.pem` is absent from the deployment directory, `revoke_earlier` passes over that node, and `Uptake::wait` is content with any key.

**Fix.** `rotate --finish` fails if a node's key file is absent, and the steps of `authority` count such a node as behind. Like `revoke`, it also fails unless every node confirms; `--force` waives that.

**Test.** `tests/faults/access/rotate_finish_revokes_or_fails.py`.
