# also: quiet backlog
"""At Arden a step reads a large new file and writes `summary`. Then 1,100 tasks read that, and each writes a result.
Arden is lost before a slow link has carried the large file, and is retired. Each survivor's nodes are restarted, one at a
time. The status must list the lost range, and `declare-lost --let-in` must let the results in.
Control: 900 tasks. With `quiet` no survivor restarts. With `backlog` the results cross before `summary` does."""

import os
import sys
import time

from rig import (
    CLUSTER,
    A,
    B,
    at,
    attempt,
    check,
    config,
    dev,
    kill,
    pid_of,
    plait,
    run,
    start,
    threads,
    up,
    verdict,
)
from routes import at_node

TASKS = 900 if "control" in sys.argv else 1100
up("--rtt", "20", "--threads", "1", "--mbit", "4", sites="arden,brisk", nodes=3)


def lanes():
    return {it.name for it in CLUSTER.glob("arden-*/data/lanes/0*")}


# Lanes have random names. The step runs at the node whose lane sorts last.
order = []
for node in A[:2]:
    before = lanes()
    with at_node(node) as s:
        s.put(node, b"")
        s.flush(30)
    order.append((min(lanes() - before), node))
(_, first), (_, last) = sorted(order)
with at_node(last) as s:
    s.put("large", os.urandom(48 << 20))
for k in range(60 if "backlog" in sys.argv else 0):
    with at_node(last) as s:
        s.put(f"other/{k}", os.urandom(64 << 10))
with at_node(last) as s:
    s.put("summary", b"%d" % s.stat("large").size)


def tasks(k):
    for i in range(k, TASKS, 10):
        with plait.connect(CLUSTER / f"only-{first}.toml", "c") as s:
            s.put(f"results/{i}", s.get("summary"))


threads(tasks, 10)
time.sleep(20 if "backlog" in sys.argv else 3)
[os.kill(pid_of(node), 9) for node in A]
kill(*A)
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
time.sleep(3)
print("missing after the retirement:", at("brisk").status()["missing"])
for node in [] if "quiet" in sys.argv else B:
    dev("stop", node)
    start(node)
    time.sleep(4)
time.sleep(10)

status = at("brisk").status()
health = run("plait", "--config", config("brisk"), "health", "--strict")
said = f"{status['missing']}; {len(status['held_back'])} held back; health --strict exits {health.returncode}"
check("missing", status["missing"], said)
for lane in sorted(lanes()):
    done = run("plait", "admin", "declare-lost", "--let-in", "--yes", CLUSTER, lane)
    print((done.stderr or done.stdout).splitlines()[-1])
time.sleep(8)
shown = attempt(lambda: len(list(at("brisk").list("results"))))
check("results at Brisk", shown == TASKS, repr(shown))
verdict("the status to list the loss, and its declaration to release the logs")
