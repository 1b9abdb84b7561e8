"""Brisk is added to a cluster of one site, and is still filling when Arden is lost for good. The operator
retires Arden and gives up what only it had, as the manual says. What never reached Brisk may be unavailable, but a job at Brisk must be
able to read a new file that it writes there. And `plait health` must not pass while a job cannot, before the
retirement or after it. The control lets Brisk catch up first."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, kill, now, run, verdict


def job(container):
    s = at("brisk", container, timeout=10)
    s.put("f", b"x")
    return s.get("f")


def job_between_health_checks(when):
    health = lambda: run("plait", "--config", config("brisk"), "health").returncode
    first, got, second = health(), attempt(lambda: job(when)), health()
    check(
        f"health {when} the retirement",
        got == b"x" or first or second,
        f"exits {first} and {second}, and a job gets {got!r}",
    )
    return got


dev("up", "--sites", "arden", "--retention", "1s", "--mbit", "20")
with at() as s:
    s.put_many((f"d/{k}", os.urandom(1 << 16)) for k in range(600))
    s.delete("d/0")
began = now()
while at().status()["floor"]["held_by"] and now() < began + 30:
    time.sleep(1)
time.sleep(5)
dev("add", "brisk", "--nodes", "3")
if "control" in sys.argv:
    run(
        "plait",
        "--config",
        config("brisk"),
        "health",
        "--strict",
        "--max-lag",
        "10s",
        "--wait",
        "100s",
        check=True,
    )
else:
    time.sleep(4)
kill(*A)
time.sleep(5)
job_between_health_checks("before")
retired = run("plait", "admin", "retire", CLUSTER, "arden", "--yes", check=True)
check("`retire` declares no loss", "[[lost]]" not in (CLUSTER / "topology.toml").read_text(), retired.stdout)
if "control" not in sys.argv:
    check("`retire` names the next step", "--unfilled" in retired.stderr, retired.stderr)
    run("plait", "admin", "declare-lost", CLUSTER, "--unfilled", "--yes", check=True)
time.sleep(15)
got = job_between_health_checks("after")
print(run("plait", "--config", config("brisk"), "status").stdout)
check("a new file at Brisk", got == b"x", got)

verdict("the surviving site to serve new files, and health to fail while it does not")
