"""`a_replaced_disk_does_not_leave_the_site_full`, in a cluster that has a second site. Arden is two thirds
full, and one of its three disks is replaced after `repair_after`. It must take 10 MiB more. In the control
Arden is the only site. With `long` it has 100 s for that."""

import os
import shutil
import sys
import time

from rig import CLUSTER, at, attempt, check, kill, now, refused, start, up, verdict

SITES = "arden" if "control" in sys.argv else "arden,brisk"
up(
    "--space-limit",
    "96MiB",
    "--retention",
    "2s",
    "--repair-after",
    "3s",
    "--threads",
    "1",
    sites=SITES,
    nodes=3,
)
for k in range(94):
    with at() as session:
        session.put(f"f{k}", os.urandom(1 << 20))
time.sleep(3)

kill("arden-2")
shutil.rmtree(CLUSTER / "arden-2/data")
time.sleep(12)
start("arden-2")
taken, end = 0, now() + (100 if "long" in sys.argv else 25)
while taken < 10 and now() < end:
    if refused(attempt(lambda: at().put(f"new{taken}", os.urandom(1 << 20)))):
        time.sleep(1)
    else:
        taken += 1
used = [round(1 - node["free_bytes"] / node["total_bytes"], 2) for node in at().status()["nodes"]]
check("puts once the disk is replaced", taken == 10, f"{taken} of 10; disks used {used}")
verdict("a site that is two thirds full to take writes after a disk is replaced")
