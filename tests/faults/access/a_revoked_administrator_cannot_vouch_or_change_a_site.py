"""An administrator is revoked while one site is down. That site starts again, cut off from the other. The former
administrator must not be able to end its wait, nor to change its topology for good. With `control` the site is
up when she is revoked."""

import sys
import time

from rig import CLUSTER, A, at, check, dev, former_administrator, kill, run, start, up, verdict

up(sites="arden,brisk")
own = former_administrator()
if "control" not in sys.argv:
    kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "eve")
if "control" in sys.argv:
    kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
vouch = run("plait", "admin", "vouch", own, "arden")
check("her vouch", vouch.returncode != 0, vouch.stdout + vouch.stderr)
run("plait", "admin", "shards", own, "arden", "5")
dev("heal")
time.sleep(5)
version = at().status()["topology_version"]
check("the version of Arden's topology", version == 1, version)
verdict("no act by a revoked administrator")
