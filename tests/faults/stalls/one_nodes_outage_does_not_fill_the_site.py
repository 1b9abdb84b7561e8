"""A site of three nodes is two thirds full. One node is away for longer than `repair_after`, as in a reboot, and comes back
with its disk. Nothing is written meanwhile. The site must take writes again. In the control the node is back in time."""

import os
import sys
import time

from rig import at, attempt, check, kill, now, refused, start, up, verdict

up(
    "--space-limit",
    "96MiB",
    "--retention",
    "2s",
    "--repair-after",
    "10m" if "control" in sys.argv else "3s",
    nodes=3,
)


def used():
    return [round(1 - node["free_bytes"] / node["total_bytes"], 2) for node in at().status()["nodes"]]


for k in range(94):
    with at() as session:
        session.put(f"f{k}", os.urandom(1 << 20))
time.sleep(3)
before = used()
check("a put before (control)", not refused(attempt(lambda: at().put("probe", b"x"))), before)

kill("arden-2")
time.sleep(20)
start("arden-2")
time.sleep(5)
began = now()
while refused(outcome := attempt(lambda: at().put("probe", os.urandom(1 << 20)))) and now() < began + 75:
    time.sleep(2)
check("a put once the node is back", not refused(outcome), f"{outcome!r}; disks used {before}, then {used()}")
verdict("a site that is two thirds full to take writes after one node's reboot")
