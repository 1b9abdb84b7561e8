# No site caught up after a run with mounts

**Found by.** an independent run of the history checker.

**How it showed.** `plait check run --seconds 180 --mounts --seed 7202` broke `progress` once. Two sites listed about 100 small
ranges as missing, and all nodes logged "a record names bytes that no holder has". That began while a site was wiped. No rule on
reads or durability was broken.

**Cause.** It had nothing to do with mounts. A record whose bytes the site [lacks](../../hollow-copies.md) supersedes nothing, and a wiped site
doubts all its copies at first. Its rebuilt index has every record, so it named old versions that all sites had freed. A holder then
counted each whole run of batches with such a lack as lacked, with the live data in it. That named more old versions, and so on without
end. A lane with over 4,096 lacked ranges also counted as lacked from the first to the last.

**Fix.** A holder lists only the stretches in which it has no data, also when a neighbour's search raises its doubt. So the second sweep
finds the newest versions whole, and names no older ones. The same command failed in 1 of 1 runs before, and passed 2 of 2 afterwards. Cards and revisions
can be longer meanwhile, and the log still has a burst of those warnings.

Beyond 65,536 such stretches a node lists whole batches again, so a much larger site with many rewritten files may still not settle. That was not tried. A cure needs
sweeps to tell the bytes that a view needs from those that are only kept.

**Test.** `a_wiped_site_stops_seeking_freed_versions_beside_those_that_replaced_them` in `crates/sim/tests/sim/wiped.rs`.
