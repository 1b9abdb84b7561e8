"""Eve, an administrator, is revoked while Arden is down. Arden starts cut off, and there she revokes Kim and
overwrites a file. A second operator then revokes her too, from a copy of the directory that is older than her
revocation, and reaches both sites. Neither of her acts may stand. Control: he uses the present directory."""

import shutil
import sys
import time

from rig import (
    CLUSTER,
    TMP,
    A,
    at,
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
own, stale = former_administrator(), TMP / "stale"
run("plait", "credential", CLUSTER, "brisk", "kim", "--write", "c", check=True)
shutil.copytree(CLUSTER, stale, ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))
with at() as session:
    session.put("f", b"good")
    session.flush()

kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "eve")
dev("partition", "arden")
start(*A[:2])
run("plait", "admin", "revoke", own, "kim", "--unlisted")
hers = plait.connect(own / "arden.admin.toml", "c")
hers.put("f", b"hers")
run("plait", "admin", "revoke", CLUSTER if "control" in sys.argv else stale, "eve", check=True)
dev("heal")
time.sleep(8)

answer = attempt(lambda: plait.connect(config("brisk.kim"), "c", timeout=10).exists("f"))
check("Brisk admits Kim", not refused(answer), repr(answer))
for site in ("arden", "brisk"):
    data = at(site).get("f")
    check(f"the file at {site}", data == b"good", data)
verdict("a second revocation to keep nothing that she did after the first")
