# xfail
"""Brisk is full, and the link between Arden and Corvel is down. Arden replaces a small file that Corvel has. Corvel has room, and
must be able to read that file, in its old version or the new. With `control`, Brisk has room too."""

import os
import time

from rig import CLUSTER, at, attempt, check, dev, refused, up, verdict
from triggers import CONTROL, until

up("--rtt", "20", sites="arden,brisk,corvel", nodes=2)
if not CONTROL:
    dev("down")
    for node in "brisk-0", "brisk-1":
        settings = CLUSTER / node / "node.toml"
        settings.write_text('space_limit = "256MiB"\n' + settings.read_text())
    dev("up")
old, new = os.urandom(1 << 20), os.urandom(1 << 20)
arden, corvel = at("arden"), at("corvel", timeout=20)
arden.put("result", old)
for k in range(600):
    arden.put(f"filler/{k}", os.urandom(1 << 19))
    time.sleep(0.015)
corvel.wait_for(arden.token())
check("the old version at Corvel (control)", corvel.get("result") == old, "read")
time.sleep(5)
dev("partition", "arden", "corvel")
arden.put("result", new, meta={"version": "2"})
print("Corvel shows the new version:", bool(until(lambda: corvel.stat("result").meta, 30)))
got = attempt(lambda: corvel.get("result"))
check("the file at Corvel", got in (old, new), repr(got) if refused(got) else f"{len(got)} bytes")
verdict("the old version or the new")
