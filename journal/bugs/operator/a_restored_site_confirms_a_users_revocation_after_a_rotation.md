# A restored site confirmed no user's revocation once a node's key had been rotated

**Found by.** An independent test of the vouch that brings back the revocations of nodes' keys.

**How it showed.** A site was restored from a backup that predated a `rotate --finish`. `revoke` of a user then failed: "no node has confirmed the change".
A cut-off site of two did not confirm `quota` either, and `revoke` still failed just after a `vouch` for it.

**The promise.** After a restore, the [README](../../../docs/known-issues.md) says to `revoke` again before users can connect.

**Cause.** `Everyone::amend` adds the register's policy, which now has each rotated node, to every amendment. `Awaited::Saved` in crates/core/src/access/calls.rs
confirms only once all of an amendment's revocations of nodes are in force, and a waiting site puts none in force.

**Fix.** Only `vouch` sends the rotations again. It costs nothing.

**Test.** The case of this name.
