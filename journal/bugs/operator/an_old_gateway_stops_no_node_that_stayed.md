# A gateway's old machine stops the nodes that were never moved

**Found by** an independent test of moved nodes.

**How it showed.** Brisk's only gateway was stopped, and given a new address by `apply` at Arden, from where Brisk's other nodes cannot be reached. Its old machine ran once more for 8 s, before the new one was installed.
Brisk's two other nodes then opened no session, also 20 s after the old machine had stopped. Without that start they served, as they did before nodes stood aside.

**Promise.** In a partition local writes go on (docs/guarantees.md). A site that has lost its gateways is only cut off (docs/wan.md).

**Cause.** Arden refuses the old machine, which stands aside. `while_at` in crates/node/src/moved.rs passes that on to every neighbour with as old a topology, whether or not that was moved.
Only the later topology ends it, and that can come only through the new gateway. A node that stands aside takes no client, so an `apply` that reaches Brisk goes on without it.

**Fix.** The refusal lists the present addresses of the site's nodes, and only a node whose address has changed stands aside.

**Cost.** A refusal has a few bytes for each node of the site.

**Test.** The case of this name.
