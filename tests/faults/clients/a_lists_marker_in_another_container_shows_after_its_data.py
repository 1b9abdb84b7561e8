"""docs/fsspec.md: "A list is written in its order, so its last file can mark the others as done." One `pipe` writes 20 MB to
one container, and then a marker to another. At a second site, behind a link of 40 Mbit/s, whoever sees the marker must
find the data. In the control both are in one container."""

import os
import sys
import time

import fsspec
from rig import check, config, now, up, verdict

MARKER = "results/done" if "control" in sys.argv else "state/done"
up("--mbit", "40", sites="arden,brisk", nodes=3)
near, far = fsspec.filesystem("plait"), fsspec.filesystem("plait", config=config("brisk"))
gaps = []
for k in range(3):
    near.pipe({f"results/data-{k}": os.urandom(20_000_000), f"{MARKER}-{k}": b""})
    while not far.exists(f"{MARKER}-{k}"):
        time.sleep(0.01)
    began, is_early = now(), False
    while not far.exists(f"results/data-{k}"):
        is_early = True
        time.sleep(0.01)
    gaps += [f"{now() - began:.1f} s"] * is_early
check("markers that the other site showed before their data", not gaps, f"{len(gaps)} of 3, early by {gaps}")

verdict("no marker before its data")
