"""Arden is cut off, and writes a file. Brisk has a power cut, comes back, hears corvel, and works for 40 s. It then writes the
same name. The conflict must be listed. Variant: `control` (no power cut)."""

import time

from _past import CONTROL, lines, meet
from rig import B, at, check, dev, kill, start, up, verdict

SITES = "arden", "brisk", "corvel"
up(sites=",".join(SITES))
with at() as s:
    s.put("input", b"")
meet(SITES)
dev("partition", "arden")
with at() as s:
    s.put("result", b"arden")
time.sleep(1)
with at("brisk") as s:
    s.put("heartbeat", b"")
time.sleep(2)
if not CONTROL:
    kill(*B[:2])
    start(*B[:2])
with at("brisk") as s:
    for _ in range(40):
        s.put("heartbeat", b"")
        s.flush()
        time.sleep(1)
with at("brisk") as s:
    check(
        "brisk reads, and lacks arden's file (control)", s.exists("input") and not s.exists("result"), "yes"
    )
    s.put("result", b"brisk")
meet(SITES)
listed = [it["path"] for it in lines("conflicts", "c")]
check("the conflict", listed == ["result"], f"the file has {at().get('result')}, and the list has {listed}")
verdict("the conflict to be listed")
