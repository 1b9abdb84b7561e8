# xfail sometimes
"""Brisk is taken away from a container, without `--force`, while one of its three nodes is down. That node returns, and keeps its
old copies alone. Another node gets an empty disk, and Brisk is added to the container again. `plait lost` there must pass over those
copies, which have no write of their own. In the control the other node restarts on its own disk."""

import shutil
import time

from _placed import CONTROL, admin, cli, said, until
from rig import CLUSTER, B, check, dev, kill, start, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=3)
assert admin("place", "genomes", "--sites", "arden,brisk")
for k in range(12):
    cli(("arden", "brisk")[k % 2], "put", "--flush", "-", f"genomes/{k}", input="data", check=True)
kill(B[0])
time.sleep(2)
assert until(lambda: admin("place", "genomes", "--sites", "arden"), 60)
start(B[0])
assert until(lambda: "OLD COPIES" in cli("brisk", "status").stdout, 60), "the node keeps no old copies"

dev("stop", B[1])
if not CONTROL:
    shutil.rmtree(CLUSTER / B[1] / "data")
start(B[1])
time.sleep(10)
assert until(lambda: admin("place", "genomes", "--sites", "arden,brisk", "--wait"), 60)
check("a file at Brisk (control)", (seen := cli("brisk", "cat", "genomes/0").stdout) == "data", seen)

runs = []
until(lambda: runs.append(cli("brisk", "lost", "genomes", "--timeout", "10")) or runs[-1].returncode == 0)
check("plait lost", runs[-1].returncode == 0, said(runs[-1]))
verdict("plait lost to work at a site that keeps the container")
