# xfail
"""Arden restarts while it is cut off, so it waits. Kim, whose credentials are valid, replaces a file there, and
the write is acknowledged. Seconds later she is revoked by a command that reaches only Brisk, since Arden is down
again. Her write came first, so it must show once the sites meet. With `control` the command reaches Arden."""

import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, kill, plait, run, start, up, verdict

up(sites="arden,brisk")
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with plait.connect(config("arden.kim"), "c") as session:
    session.put("f", b"old")
    session.flush()
kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
session = plait.connect(config("arden.kim"), "c", timeout=20)
session.put("f", b"acknowledged")
time.sleep(3)

if "control" in sys.argv:
    run("plait", "admin", "revoke", CLUSTER, "kim", check=True)
kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "kim")
start(*A[:2])
dev("heal")
time.sleep(6)
seen = {site: attempt(lambda: at(site, timeout=10).get("f")) for site in ("arden", "brisk")}
check("the file", set(seen.values()) == {b"acknowledged"}, seen)
verdict("a write that was acknowledged before its user was revoked to show")
