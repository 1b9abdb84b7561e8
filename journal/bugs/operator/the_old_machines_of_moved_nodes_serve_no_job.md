# The old machines of moved nodes serve jobs, and stop the site's reads

**Found by.** An independent test of the operator's commands.

**How it showed.** At a cluster's only site, two of three nodes were stopped, copied to other machines, and given those addresses by one `apply`. The site was healthy.
Then the old machines started again, with no partition. Jobs had the first client file, which also lists the node that stayed.

- In each run, 40% to 70% of new sessions said that a published file did not exist.
- Puts were acknowledged and published.
- Once the old machines had stopped, the site listed data as missing, had a shard with no ready replica, and failed reads. That had not ended after 100 s.

One old machine does no harm. Nor did two that had been moved one after the other.

**Promise.** "Every later session at a site sees a write that was published there", and an acknowledged write stays (docs/guarantees.md). `apply` moves a stopped node, and no page warns of its old machine.

**Cause.** A moved node keeps its number and its key, so neither nodes nor clients can tell its old machine from its new one. All answers go to the new address, so the old machines do not learn the topology,
and two of them are a majority of the old one. Not traced: the node that stayed still hears them, and seems to take in their cuts, whose batches only they have.

**Fix.** A node speaks only from its present address (`crates/node/src/moved.rs`).

- Each connection between nodes of one release begins with the dialler's topology version, and the address that this gives it. A gateway sends its own. The packets' source plays no part, so NAT and routes make no difference.
- The receiver ends the connection as soon as a later topology gives that node another address. That protects the real site.
- A receiver that has caught up tells the dialler so. The dialler then stands aside: it serves no client, and sends its neighbours only topologies.
- It does not exit, since the new machine looks the same if it starts from an old file. Each refusal sends the topology to the new address, and that ends the silence.
- A node that stands aside tells its neighbours that are as outdated. Without that, only the gateway of a wholly moved site learned of it.
- A node that starts asks up to eight neighbours before it serves a client.

**Cost.** Up to eight handshakes at each start. Beside a silent neighbour, a node's first clients wait 0.5 s.

**Left open.** Old machines serve while they reach no present node that has caught up. To them that is a partition, in which writes must go on: see [the argument for former keys](../../former-keys.md#what-cannot-be-had).
Those of a wholly moved site first ask another site about half a second after their start. The spare connections of an outbound-only site name no origin, since their opening cannot change.

**Tests.** The case of this name, in which 18 of 25 sessions missed the file without the fix, and `the_old_machines_of_a_moved_site_stand_aside`.

## Since 0.14.0

What was left open now takes `--force`. `apply --move` has each node store its new address in the file `moved-to`, and stop, before the topology changes. A data directory with that file starts only if random bytes
that it sends to that address come back to its own listener (`crates/node/src/new_address.rs`).

- The stored topology alone would not do. The copy at the new machine has the same one, and nothing else on a disk tells two machines apart: both may bind `0.0.0.0`, and the disk itself may have moved.
- The test at every start would fail nodes behind a NAT that cannot dial their own address. So only a moved one makes it, once.
- `--move` is an option, and not what `apply` always does, since a stale deployment directory looks like a move and must stop no node.

It costs one option, and the nodes must run when `apply` does. The test is `the_old_machines_of_moved_nodes_do_not_start`.
