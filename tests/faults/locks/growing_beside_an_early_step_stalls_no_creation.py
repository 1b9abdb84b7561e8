# timed
"""Brisk has a backlog from Arden, and a step there has written a result through an early session, with a plain put. The operator adds a node
to Brisk. No node restarts or fails. Ordinary sessions must still be able to `create` new files there, without waiting for the WAN.
Control: no node is added."""

import os
import sys
import time

from rig import CLUSTER, at, check, dev, refused, run, timed, up, verdict

up("--mbit", "4", sites="arden,brisk", nodes=3)
local = at("brisk", timeout=4)
local.create("before", b"")
far = at()
far.put_many((f"in/{k}", os.urandom(60000)) for k in range(800))
far.publish()
step = at("brisk", early=True, timeout=300, after=far.token())
step.get("in/799")
step.put("result", b"x")
if "control" not in sys.argv:
    dev("add", "brisk")
    run("plait", "admin", "apply", CLUSTER, check=True)
time.sleep(5)
failed = []
for k in range(12):
    seconds, outcome = timed(lambda: local.create(f"new/{k}", b""))
    failed += [f"{outcome!r} after {seconds:.1f} s"] * refused(outcome)
    if len(failed) > 1:
        break
check("the backlog is still there (control)", not at("brisk").exists("in/799"), "yes")
check("creations of unrelated names that fail", not failed, failed)
verdict("creations that do not wait for the WAN")
