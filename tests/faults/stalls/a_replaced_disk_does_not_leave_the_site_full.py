"""A site of three nodes is two thirds full. One disk fails, and is replaced by an empty one after `repair_after`. Nothing is
written meanwhile. The site must take 10 MiB more, and keep every file on two machines. In the control the disk is replaced in time."""

import os
import shutil
import sys
import time

from rig import CLUSTER, at, attempt, check, kill, now, refused, start, up, verdict

REPAIR_AFTER = "10m" if "control" in sys.argv else "3s"
up("--space-limit", "96MiB", "--retention", "2s", "--repair-after", REPAIR_AFTER, nodes=3)
files = {f"f{k}": os.urandom(1 << 20) for k in range(94)}
for path, data in files.items():
    with at() as session:
        session.put(path, data)
time.sleep(3)

kill("arden-2")
shutil.rmtree(CLUSTER / "arden-2/data")
time.sleep(12)
start("arden-2")
began = now()
while len(files) < 104 and now() < began + 60:
    path, data = f"f{len(files)}", os.urandom(1 << 20)
    if refused(attempt(lambda: at().put(path, data))):
        time.sleep(1)
    else:
        files[path] = data
used = [round(1 - node["free_bytes"] / node["total_bytes"], 2) for node in at().status()["nodes"]]
check("puts once the disk is replaced", len(files) == 104, f"{len(files) - 94} of 10; disks used {used}")

time.sleep(5)
for node in ("arden-0", "arden-1"):
    kill(node)
    session = at()
    wrong = [path for path, data in files.items() if attempt(lambda: session.get(path)) != data]
    check(f"files that are unreadable without {node}", not wrong, wrong)
    start(node)
    time.sleep(5)
verdict("a site that is two thirds full to take writes after a disk is replaced")
