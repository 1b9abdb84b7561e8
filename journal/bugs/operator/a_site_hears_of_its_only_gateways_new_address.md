# A site stays cut off after its only gateway has been moved

**Found by** an independent test of the fix for [an old gateway](an_old_gateway_stops_no_node_that_stayed.md).

**How it showed.** Brisk's only gateway was stopped, given a new address by `apply` at Arden, from where Brisk's other nodes cannot be reached, and started there.
Those nodes went on counting it as down, and every flush failed. Further runs of `apply` exited 0, said "going on without brisk", and changed nothing. 0.12.0 does the same.

**The promise.** "`plait admin` works from any one site" (docs/wan.md).

**Cause.** The other nodes answer at the old address, so the gateway cannot catch up, and its topology counts only as an introduction. `check` in crates/core/src/round/topologies.rs
refuses one that moves its sender. Arden's confirmed topology ends at the gateway, which does not pass that word on.

**Fix.** Open. Run `apply` from where it reaches the site's other nodes, until the site is healthy. Some runs there exit 0 and change nothing, probably since their session is with the gateway.

**Test.** The case of this name, expected to fail.
