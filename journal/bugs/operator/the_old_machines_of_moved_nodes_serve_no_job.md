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

**Fix.** Open. The attempt below was written but for the receiver's part, and has never run.

The rule is that a node speaks only from its present address.

- Each connection between nodes of one release begins with the dialler's topology version, and the address that this gives it. A gateway sends its own.
- `serve_node` ends the connection as soon as a later topology gives that node another address. That alone should protect the real site.
- A receiver that has caught up tells the dialler so, unless that is passing on another's connection. The dialler then serves no client and sends only topologies.
- It must not exit, since the new machine looks the same if it starts from an old file. The receiver sends its topology to the new address, and a later version ends the silence.

That would leave old machines that reach no present node, and the spare connections of an outbound-only site, whose opening cannot change.

**Test.** The case of this name, expected to fail.
