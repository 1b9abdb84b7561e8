# No site caught up after a run with mounts

**Found by.** an independent run of the history checker.

**How it showed.** `plait check run --seconds 180 --mounts --seed 7202` broke `progress` once. Two sites listed about 100 small
ranges as missing, and all nodes logged "a record names bytes that no holder has". That began while a site was wiped. No rule on
reads or durability was broken.

**Cause.** Not found. One guess is a [late file](../late-files.md) in a rebuilt index, which names bytes that were freed.

**Fix.** None yet.

**Test.** None shows it yet.
