"""An operator adds a site to a cluster that has run for longer than its retention window, over a slow link.
While the site fills, one of its nodes is restarted. Whenever `plait health` exits 0 there, a job must be able
to write a file and read it. The control restarts no node."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, run, spawn, start, verdict

dev("up", "--sites", "arden,brisk", "--rtt", "20", "--retention", "1s")
with at() as s:
    s.put_many((f"d/{k}", os.urandom(1 << 16)) for k in range(800))
    s.flush(timeout=60)
time.sleep(15)
dev("up", "--mbit", "5")
spawn(["plait", "dev", "add", CLUSTER, "corvel", "--nodes", "3"])
time.sleep(6)
if "control" not in sys.argv:
    dev("stop", "corvel-0")
    start("corvel-0")


def health():
    return run("plait", "--config", config("corvel"), "health", "--strict")


def job():
    s = at("corvel", "new", timeout=10)
    s.put("f", b"x")
    return s.get("f")


began, lies, got = now(), [], None
while now() < began + 120 and got != b"x" and len(lies) < 2:
    time.sleep(1)
    if (said := health()).returncode == 0 and (got := attempt(job)) != b"x" and health().returncode == 0:
        lies.append(f"{said.stdout.strip()!r}, yet {got}")
check("jobs that failed between two passes of `health --strict`", not lies, f"{len(lies)} {lies[:1]}")

verdict("`health` to pass only if a job can write and read")
