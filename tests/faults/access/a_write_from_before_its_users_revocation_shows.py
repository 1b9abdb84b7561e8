# also: vouch
"""Brisk is down, and Arden restarts, so it waits. Kim, whose credentials are valid, replaces a file there,
and the write is acknowledged. Seconds later the operator changes her rights as docs/access.md says: new
credentials, then `revoke --file` of the old, which Arden's nodes confirm. Brisk returns, or with `vouch`
the operator vouches. Her write was acknowledged before any revocation existed, so it must show. The
control revokes nothing."""

import sys
import time

from rig import CLUSTER, A, B, at, attempt, check, config, kill, plait, run, start, up, verdict

up(sites="arden,brisk")
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with plait.connect(config("arden.kim"), "c") as session:
    session.put("f", b"old")
    session.flush()
kill(*B[:2], *A[:2])
start(*A[:2])
session = plait.connect(config("arden.kim"), "c", timeout=20)
session.put("f", b"acknowledged")
time.sleep(3)

run(
    "plait",
    "credential",
    CLUSTER,
    "arden",
    "kim",
    "--write",
    "c,d",
    "--output",
    CLUSTER / "new.toml",
    check=True,
)
if "control" not in sys.argv:
    print(run("plait", "admin", "revoke", CLUSTER, "--file", config("arden.kim")).stdout)
if "vouch" in sys.argv:
    run("plait", "admin", "vouch", CLUSTER, "arden", check=True)
start(*B[:2])
time.sleep(6)
print("unshown:", at().status()["unshown"])
seen = {site: attempt(lambda: at(site, timeout=10).get("f")) for site in ("arden", "brisk")}
check("the file", set(seen.values()) == {b"acknowledged"}, seen)
verdict("a write that was acknowledged before its user was revoked to show")
