"""An administrator is revoked while one site is down. That site starts again, cut off from the other, and the
former administrator revokes a user there. That must not stand once the sites are linked again. With `control`
the site is up when the administrator is revoked."""

import sys
import time

from rig import (
    CLUSTER,
    A,
    attempt,
    check,
    config,
    dev,
    former_administrator,
    kill,
    plait,
    refused,
    run,
    start,
    up,
    verdict,
)

up(sites="arden,brisk")
own = former_administrator(has_key=True)
run("plait", "credential", CLUSTER, "brisk", "kim", "--write", "c", check=True)

if "control" not in sys.argv:
    kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "eve")
if "control" in sys.argv:
    kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
run("plait", "admin", "revoke", own, "kim", "--unlisted")
dev("heal")
time.sleep(8)
answer = attempt(lambda: plait.connect(config("brisk.kim"), "c", timeout=10).exists("f"))
check("brisk admits the user", not refused(answer), repr(answer))
verdict("no lasting act by a revoked administrator")
