# A site restored with an old topology denies that flushed files exist

**Found by** an independent test of restores, which showed a documented limit on real processes.

**How it showed.** A whole site was restored together with its old `topology.toml`, and started with its link down. Until the link returned, new sessions were told that a flushed file did not exist.

**Cause.** That topology lists no other site, so `CatchUp::holdup` treats the site as alone and waits for none.

**Fix.** None yet.

**Test.** `tests/faults/hard/restored_site_with_old_topology.py`, which is expected to fail.
