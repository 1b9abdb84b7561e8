# "Caught up" missed a write whose last copy was on a silent node of another site

**Found by** the simulator. The manual stated it as a limit.

**How it showed.** One node of a site stored another site's write, and died before anyone heard of that. The writer's site then lost its disks, or was
retired. Every status said "caught up". The write appeared when the node returned.

**Cause.** [Witnesses](../../witnesses.md) speak only for what their own site has acknowledged.

**Fix.** When two machines of a site are in doubt at once, its nodes note the other sites' silent nodes. A retirement does the same at every site. The cutter's card lists them until each
is heard or removed, and no site is caught up meanwhile. Nodes that start take the list from that card.

**Rejected.** Asking that no node be silent anywhere: a site of hundreds would never be caught up. Adding them to `hiding`: that stops commands.

**Cost.** After a power cut at one site, a dead node at another keeps the status from "caught up" until it is removed. No read, write or flush waits for that.

**A second form.** The doubts could end before word of the node's death had come, which takes about a second. A longer wait would have rested on a clock. Digests now carry
a roll call: each node that the sender lists as up has answered since it had the receiver's listings up to some step. After any restart, another site's nodes count as silent until such a call has followed it.

**Test.** The test of this name in `crates/sim/tests/sim/last_copies.rs`, and the three after it.
