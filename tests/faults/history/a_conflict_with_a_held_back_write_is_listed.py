"""A step at Arden reads a large input and puts a small result. Brisk holds that result back, since the input is still on its way. A step
at Brisk finds no result, and puts its own. Neither has seen the other's, and Brisk shows no later write of Arden's. So `plait conflicts`
must list the file. With `control`, a partition hides Arden's result instead."""

import os
import time

from rig import at, check, dev, up, verdict
from triggers import CONTROL

up("--rtt", "40", "--mbit", "8", sites="arden,brisk", nodes=3)
if CONTROL:
    dev("partition", "arden")
with at() as uploader:
    uploader.put("input", os.urandom(16 << 20))
arden, brisk = at("arden"), at("brisk")
arden.get("input")
arden.put("result", b"Arden's")
time.sleep(3)
shown = brisk.get_many(["input", "result"])
check("Brisk shows nothing of Arden's (control)", shown == [None, None], [it is not None for it in shown])
brisk.put("result", b"Brisk's")
dev("heal")
dev("up", "--mbit", "0")
arden.flush(60)
arden.wait_for(brisk.token(), 60)
brisk.wait_for(arden.token(), 60)
for site in "arden", "brisk":
    session = at(site)
    listed = [it.path for it in session.conflicts()]
    check(f"conflicts at {site}", listed == ["result"], f"{listed}; the file has {session.get('result')}")
verdict("a listed conflict")
