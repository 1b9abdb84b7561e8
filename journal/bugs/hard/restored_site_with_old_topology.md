# A site restored with an old topology denies that flushed files exist

**Found by** an independent test of restores, which showed a documented limit on real processes.

**How it showed.** A whole site was restored together with its old `topology.toml`, and started with its link down. Until the link returned, new sessions were told that a flushed file did not exist.

**Cause.** That topology lists no other site, so `CatchUp::holdup` treats the site as alone and waits for none.

**Fix.** None exists without giving up another promise. Take two runs: in one, a lone site loses power; in the other, it gets a second site, flushes, and is
restored whole while the link is down. Every file of every node is the same in both, and so is every message that arrives. So the site does the same in both. If it waits,
each power cut of a lone site needs an operator. If it answers, it is wrong in the second run. Clocks cannot tell them apart, since a power cut can last any time.

Nothing is lost: the site learns the topology and gets the file back when the link returns. The manual's restore uses the present `topology.toml`, and the site then waits.

**Test.** `tests/faults/hard/restored_site_with_old_topology.py`, which is expected to fail.
