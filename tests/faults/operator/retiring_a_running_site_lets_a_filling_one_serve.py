"""Arden is the only site. Dunmore is added, and fills over a slow link. Arden must go before that is done, so the
operator retires it with `--force` while it still runs. `retire` must name the command that lets Dunmore serve
reads, and that must work. With `control`, Arden is stopped first."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, refused, run, up, verdict

up("--rtt", "20", "--threads", "1", "--retention", "2s", "--mbit", "4")
with at() as session:
    session.put_many({f"old/{k}": os.urandom(200_000) for k in range(200)})
time.sleep(8)
dev("add", "dunmore", "--nodes", "2", "--threads", "1", "--retention", "2s")
run("plait", "admin", "apply", CLUSTER, check=True)
time.sleep(3)
check(
    "Dunmore is still filling (control)",
    refused(got := attempt(lambda: at("dunmore", timeout=5).exists("new"))),
    got,
)

if "control" in sys.argv:
    kill("arden-0", "arden-1")
retired = run("plait", "admin", "retire", "--yes", "--force", CLUSTER, "arden", check=True)
said = retired.stdout + retired.stderr
check("`retire` names the next step", "--unfilled" in said, said)
run("plait", "admin", "declare-lost", CLUSTER, "--unfilled", "--yes", check=True)
began = now()
while refused(got := attempt(lambda: at("dunmore", timeout=5).exists("new"))) and now() < began + 30:
    time.sleep(1)
check("a read at Dunmore", not refused(got), got)
verdict("the site that is left to serve reads")
