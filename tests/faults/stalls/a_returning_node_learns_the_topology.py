"""In a cluster of one site, a node is down while the operator replaces the site's two other machines, one
after the other, by the manual's steps. Then it starts again, with its own disk and files untouched. It must
rejoin the site, and a client file that lists it must work. The control replaces only one machine."""

import shutil
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, config, dev, now, plait, run, start, up, verdict

YES = ["--yes"] if "--yes" in run("plait", "admin", "remove", "--help", check=True).stdout else []
up("--repair-after", "3s", nodes=3)
with at() as s:
    s.put("f", b"x")
shutil.copy(config(), TMP / "user.toml")
shutil.copy(CLUSTER / "arden-2/topology.toml", TMP / "on-the-machine.toml")
dev("stop", "arden-2")

for node in ["arden-0", "arden-1"][: 1 if "control" in sys.argv else 2]:
    dev("add", "arden")
    run("plait", "admin", "apply", CLUSTER, check=True)
    run("plait", "admin", "drain", CLUSTER, node, "--wait", "--timeout", "60", check=True)
    run("plait", "admin", "remove", CLUSTER, node, *YES, check=True)

# In a dev cluster the node's folder lies in the deployment directory. On a machine of its own, no command would have changed it.
shutil.copy(TMP / "on-the-machine.toml", CLUSTER / "arden-2/topology.toml")
start("arden-2")
began = now()
while (health := run("plait", "health", "--node", "arden-2")).returncode and now() < began + 45:
    time.sleep(1)
check(f"the node after {now() - began:.0f} s", health.returncode == 0, health.stdout + health.stderr)
got = attempt(lambda: plait.connect(TMP / "user.toml", "c", timeout=10).get("f"))
check("a read with a client file that lists it", got == b"x", got)

verdict("a node that returns to learn the present topology")
