"""An operator adds a site over a slow link, and runs `plait admin apply --wait`. If that says "all data has
its copies" and exits 0, the new site must hold the data. The control has a fast link, and gives the site time
first."""

import os
import sys
import time

from rig import CLUSTER, at, check, dev, run, spawn, verdict

SIZE = 400 << 16
dev("up", "--sites", "arden", "--rtt", "20", "--mbit", "0" if "control" in sys.argv else "2")
with at() as s:
    s.put_many((f"d/{k}", os.urandom(1 << 16)) for k in range(SIZE >> 16))
spawn(["plait", "dev", "add", CLUSTER, "brisk", "--nodes", "3"])
time.sleep(10 if "control" in sys.argv else 3)

done = run("plait", "admin", "apply", CLUSTER, "--wait", "--timeout", "40")
held = sum(node["held_bytes"] for node in at("brisk").status()["nodes"])
said = (
    f"exits {done.returncode} with {done.stdout.splitlines()[-1:]}, and Brisk holds {held / SIZE:.2f} copies"
)
check("`apply --wait`", done.returncode != 0 or held >= 2 * SIZE, said)

verdict("`--wait` to return only when all data has its copies")
