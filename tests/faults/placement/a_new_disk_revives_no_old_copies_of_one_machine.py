# xfail soon
# also: upgrade
"""Brisk is taken away from a container, without `--force`, while one of its three nodes is down. That node returns, and keeps its
old copies alone. Another node gets an empty disk, and Brisk is added to the container again. `plait lost` there must pass over those
copies, which have no write of their own. In the control the other node restarts on its own disk. With `upgrade` it does too, and that disk is as 0.12.0 left it."""

import re
import shutil
import sys
import time

from _placed import CONTROL, admin, cli, said, until
from edited_cuts import crc32c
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
data = CLUSTER / B[1] / "data"
if "upgrade" in sys.argv:
    next(data.glob("placed/*.left")).unlink()
    owner = (data / "identity").read_text().split("checksum")[0]
    owner = re.sub(r"format \d+", "format 12", owner)
    for name in "identity", "identity.copy":
        (data / name).write_text(f"{owner}checksum {crc32c(owner.encode()):08x}\n")
elif not CONTROL:
    shutil.rmtree(data)
start(B[1])
time.sleep(10)
assert until(lambda: admin("place", "genomes", "--sites", "arden,brisk", "--wait"), 60)
check("a file at Brisk (control)", (seen := cli("brisk", "cat", "genomes/0").stdout) == "data", seen)

runs = []
until(lambda: runs.append(cli("brisk", "lost", "genomes", "--timeout", "10")) or runs[-1].returncode == 0)
check("plait lost", runs[-1].returncode == 0, said(runs[-1]))
verdict("plait lost to work at a site that keeps the container")
