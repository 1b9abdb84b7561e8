"""Arden writes `result` and flushes it. At Brisk one step writes a large `result.tmp`, and the next renames
it to `result`. Brisk is lost before the slow link has carried the bytes. The operator retires it, and
declares lost what the status lists as missing. Flushed data survives a site's loss, so `result` must read as
the old or the new contents. With `control` Brisk puts `result` directly, without the rename."""

import os
import sys
import time

from rig import CLUSTER, B, at, attempt, check, kill, pid_of, run, up, verdict

CONTROL, new = "control" in sys.argv, os.urandom(8 << 20)
up("--mbit", "4", sites="arden,brisk,corvel", nodes=3)
with at() as s:
    s.put("result", b"flushed")
    s.flush()
    token = s.token()
with at("brisk", after=token) as s:
    s.put("result" if CONTROL else "result.tmp", new)
if not CONTROL:
    with at("brisk") as s:
        s.rename("result.tmp", "result")
time.sleep(3)
[os.kill(pid_of(node), 9) for node in B]
kill(*B)
run("plait", "admin", "retire", CLUSTER, "brisk", "--yes", check=True)
time.sleep(6)
for lane in {it["lane"] for it in at().status()["missing"]}:
    run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes")
time.sleep(4)
for site in ("arden", "corvel"):
    found = attempt(lambda: at(site, timeout=5).get("result"))
    check(site, found in (b"flushed", new), f"{found!r:.110}")

verdict("the flushed contents, or the new ones")
