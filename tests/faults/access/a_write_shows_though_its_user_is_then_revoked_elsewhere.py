# also: unaided; xfail
"""Arden restarts while it is cut off, so it waits. Kim, whose credentials are valid, replaces a file there, and
the write is acknowledged. Seconds later she is revoked by a command that reaches only Brisk, since Arden is down
again. Nothing tells that her write came first. So once the sites meet, it must show or be listed, and then show when
the operator admits it, while she stays revoked. With `control` the command reaches Arden, and it shows by itself.
With `unaided` nobody admits it."""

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
if not {"control", "unaided"} & set(sys.argv):
    (log,) = at("brisk").status()["unshown"]
    name = f"{log['lane']}:{log['log']}"
    listing = run("plait", "status").stdout
    check("the status names her log", log["principal"] == "kim" and name in listing, listing)
    wrong = run("plait", "admin", "admit", CLUSTER, name, name + "0")
    check("a wrong name", wrong.returncode == 1 and at().get("f") == b"old", wrong.stderr)
    run("plait", "admin", "admit", CLUSTER, name, check=True)
    audit = (CLUSTER / "brisk-0/data/audit/admin.log").read_text()
    check("the audit log", f"admit log {name}" in audit, audit.splitlines()[-1])
hers = attempt(lambda: plait.connect(config("arden.kim"), "c").get("f"))
check("her credentials", isinstance(hers, plait.DeniedError), repr(hers))
seen = {site: attempt(lambda: at(site, timeout=10).get("f")) for site in ("arden", "brisk")}
check("the file", set(seen.values()) == {b"acknowledged"}, seen)
verdict("a write that was acknowledged before its user was revoked to show")
