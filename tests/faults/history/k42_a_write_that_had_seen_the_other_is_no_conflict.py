"""Arden puts a large file, which takes a while to reach Brisk. An early session at Brisk reads its start, and logs that. Its node
restarts, and it then replaces the file. It had seen Arden's write, so `plait conflicts` must list nothing. With `control`, no node restarts."""

import os
import time

from rig import at, check, dev, start, up, verdict
from triggers import CONTROL, at_node, until

up("--rtt", "40", "--mbit", "8", sites="arden,brisk", nodes=3)
theirs = os.urandom(16 << 20)
arden, brisk = at("arden"), at_node("brisk-0", early=True, timeout=60)
arden.put("result", theirs)
assert until(lambda: brisk.get("result", 0, 100), 60) == theirs[:100]
brisk.append("log", b"read Arden's result\n")
if not CONTROL:
    dev("stop", "brisk-0")
    start("brisk-0")
    time.sleep(2)
brisk.put("result", b"corrected")
dev("up", "--mbit", "0")
brisk.publish()
arden.wait_for(brisk.token(), 60)
for site in "arden", "brisk":
    listed = [it.path for it in at(site).conflicts()]
    check(f"conflicts at {site}", not listed, listed)
verdict("no conflict")
