"""Arden has published files that Brisk has yet to get. All nodes are stopped and started, with all links up
and no disk damaged. A recovery script declares lost what `plait status` lists as missing. Both copies of
every file are sound and in reach, so nothing may be given up: the status must list nothing, or the command
refuse. In the control the script starts five seconds later."""

import os
import subprocess
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, now, refused, run, spawn, up, verdict

up("--rtt", "150", "--mbit", "2", sites="arden,brisk", nodes=3)
files, declared = {f"results/{k}": os.urandom(1 << 16) for k in range(300)}, []
with at() as s:
    s.put_many(files)
for _ in range(5):
    dev("down")
    starting = spawn(["plait", "dev", "up", CLUSTER], stdout=subprocess.DEVNULL)
    time.sleep(5 if "control" in sys.argv else 0)
    deadline = now() + 5
    while now() < deadline and not declared:
        status = attempt(lambda: at("brisk", timeout=1).status())
        for lane in () if refused(status) else {it["lane"] for it in status["missing"]}:
            declare = run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes")
            print(status["missing"], declare.stdout, declare.stderr)
            declared += [lane] * (declare.returncode == 0)
        time.sleep(0.02)
    starting.wait(60)
    if declared:
        break
time.sleep(3)
seen = at(timeout=30).get_many(list(files))
gone = sum(got != data for got, data in zip(seen, files.values()))
check("published files that are gone at Arden", not gone, f"{gone} of {len(files)}")

verdict("data with two sound copies in reach not to be listed as missing and given up")
