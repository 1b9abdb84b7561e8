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

**Test.** The case of this name.
