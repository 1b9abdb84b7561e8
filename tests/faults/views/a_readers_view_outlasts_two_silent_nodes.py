"""A job whose credentials may only read keeps a view open for longer than the window, and its file is replaced.
Two of the site's five nodes then die for longer than a lease lasts, and start again one after the other. The
job keeps running beside a majority, so its view must stay readable. In the control its credentials may write
too."""

import sys
import time

import plait
from rig import CLUSTER, at, attempt, check, kill, run, start, up, verdict

up("--retention", "2s", "--history", "1h", nodes=5)
right = "--write" if "control" in sys.argv else "--read"
run("plait", "credential", CLUSTER, "arden", "job", right, "c", check=True)
writer = at()
writer.put("input", b"old")
writer.publish()
view = plait.connect(f"{CLUSTER}/arden.job.toml", "c").view()
writer.put("input", b"new")
time.sleep(12)

for turn in range(1, 5):
    cutter = writer.status()["cutter"]
    dead = [node for k in range(5) if (node := f"arden-{k}") != cutter][-2:]
    kill(*dead)
    time.sleep(9)
    for node in dead:
        start(node)
        time.sleep(1)
    if (got := attempt(lambda: view.get("input"))) != b"old":
        break
check(f"the open view after turn {turn}", got == b"old", repr(got))
verdict("the old bytes for as long as the view is open")
