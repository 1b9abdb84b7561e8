"""Both sites have restarted and cannot hear each other. An administrator is revoked at Brisk before Arden is up,
and then limits a container to one file at Arden. The operator limits the container's bytes, and gives both limits
if he is asked to. Once the sites meet, her limit must be gone and his must hold. With `control` she sets nothing."""

import sys
import time

from rig import CLUSTER, A, B, check, dev, former_administrator, kill, run, start, up, verdict

up(sites="arden,brisk")
own = former_administrator()
kill(*A[:2], *B[:2])
dev("partition", "arden")
start(*B[:2])
run("plait", "admin", "revoke", CLUSTER, "eve")
start(*A[:2])
if "control" not in sys.argv:
    run("plait", "admin", "quota", own, "c", "--bytes", "1", "--files", "1", check=True)
command = ["plait", "admin", "quota", CLUSTER, "c", "--bytes", "1000000"]
if "give both" in run(*command).stderr:
    run(*command, "--files", "none", check=True)
for moment in "before", "after":
    quotas = run("plait", "admin", "quota", CLUSTER, check=True).stdout
    check(f"{moment} the heal", quotas.split() == ["c", "bytes", "1000000", "files", "none"], quotas)
    dev("heal")
    time.sleep(3)
verdict("only the operator's limit")
