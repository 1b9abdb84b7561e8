# A site restored with an old topology denies that flushed files exist

**Found by** an independent test of restores, which showed a documented limit on real processes.

**How it showed.** A whole site was restored together with its old `topology.toml`, and started with its link down. Until the link returned, new sessions were told that a flushed file did not exist.

**Cause.** That topology lists no other site, so `CatchUp::holdup` treats the site as alone and waits for none.

**Fix.** None exists without giving up another promise. Take two runs: in one, a lone site loses power; in the other, it gets a second site, flushes, and is
restored whole while the link is down. Every file of every node is the same in both, and so is every message that arrives. So the site does the same in both. If it waits,
each power cut of a lone site needs an operator. If it answers, it is wrong in the second run. Clocks cannot tell them apart, since a power cut can last any time.

**An attempt to refute that,** on paper, by someone who had not written it. It stands, with one correction.

| Idea | Why not |
| --- | --- |
| The files are not the same: a copy has new inodes and times of birth, so a node can tell that it was restored, and wait | True for `cp`, `tar` and `rsync`, and the proof above overlooks it. But a snapshot of a volume or a machine keeps those too. And take as the first run a lone site that is restored from that very backup, and never grew: it is promised views after 3 s, and has no site to wait for. |
| Keep the topology's version outside the data directory | The restore is of the whole machine. |
| Clients remember the highest version | That helps a client that has seen it, as a token does today. A new job on a new machine has seen nothing. |
| Adding a site changes the nodes' keys or ports, so that old ones serve nobody | The site's client files are the same in both runs, unless every user gets a new one whenever a site is added. |
| The other sites call in | The link is down, and no message arrives in either run. |

Nothing is lost: the site learns the topology and gets the file back when the link returns. The manual's restore uses the present `topology.toml`, and the site then waits.

**Test.** `tests/faults/hard/restored_site_with_old_topology.py`, which is expected to fail.
