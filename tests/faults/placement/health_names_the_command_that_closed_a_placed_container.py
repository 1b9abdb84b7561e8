"""`place` is killed while it takes Brisk away from one container, which stays closed to writes there. `plait health` must not tell the operator to run
`retire`, which ends the whole site for good. In the control the command is not killed."""

import subprocess
import time

from _placed import CONTROL, admin, cli, said
from rig import CLUSTER, check, spawn, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
for attempt in range(10):
    assert admin("place", "genomes", "--sites", "arden,brisk", "--wait")
    place = spawn(
        ["plait", "admin", "place", CLUSTER, "genomes", "--sites", "arden"], stdout=subprocess.DEVNULL
    )
    while place.poll() is None and (
        CONTROL or 'state = "closed"' not in (CLUSTER / "topology.toml").read_text()
    ):
        time.sleep(0.001)
    time.sleep(0.01 * (attempt + 1))
    place.kill()
    time.sleep(2)
    if CONTROL or cli("brisk", "health").returncode:
        break
else:
    raise AssertionError("the command was never killed in time")
health = said(cli("brisk", "health"))
check("what health says", "retire" not in health or "plait admin place" in health, health)
verdict("no advice to run retire")
