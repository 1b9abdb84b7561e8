# xfail
"""Brisk is full. Arden loses its link to Corvel, replaces a file, and then loses its link to Brisk too. The operator gives Brisk
more room. New sessions at Brisk and Corvel, which read nothing, then write to another container. Their flushes must succeed, since both
sites have room and reach each other. With `control`, Brisk has room from the start."""

import os
import time

from rig import CLUSTER, B, at, check, dev, refused, start, timed, up, verdict
from triggers import CONTROL, until

LIMIT = 'space_limit = "256MiB"\n'
up("--rtt", "20", sites="arden,brisk,corvel", nodes=2)
if not CONTROL:
    dev("down")
    for node in B[:2]:
        settings = CLUSTER / node / "node.toml"
        settings.write_text(LIMIT + settings.read_text())
    dev("up")
arden, corvel = at("arden", "uploads"), at("corvel", "uploads")
arden.put("result", os.urandom(1 << 20))
for k in range(600):
    arden.put(f"filler/{k}", os.urandom(1 << 19))
    time.sleep(0.015)
corvel.wait_for(arden.token())
time.sleep(5)
dev("partition", "arden", "corvel")
arden.put("result", os.urandom(1 << 20), meta={"version": "2"})
print("Corvel shows the new version:", bool(until(lambda: corvel.stat("result").meta, 30)))
dev("partition", "arden")
for node in B[:2]:
    dev("stop", node)
    settings = CLUSTER / node / "node.toml"
    settings.write_text(settings.read_text().replace(LIMIT, ""))
    start(node)
    time.sleep(3)
time.sleep(8)
for site in "brisk", "corvel":
    session = at(site, "other")
    assert all(node["has_room"] for node in session.status()["nodes"])
    session.put(site, b"x")
    seconds, outcome = timed(lambda: session.flush(20))
    check(f"a flush at {site}", not refused(outcome), f"{outcome or 'confirmed'} after {seconds:.1f} s")
verdict("confirmed flushes")
