"""Two of five machines are cut off, and acknowledge a write. One of them then loses its disk and comes back
empty, and the other is silent. `plait status` must not say "caught up" while the site does not show the
write. In the control the second machine answers."""

import shutil
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, run, start, up, verdict
from routes import at_node

up("--node-links", "--threads", "1", sites="arden,brisk", nodes=5)
nodes = [f"arden-{number}" for number in range(5)]
session = at_node(nodes[0])
session.put("earlier", b"data")
session.flush()
for near in nodes[:2]:
    for far in [*nodes[2:], "brisk"]:
        dev("partition", near, far)
time.sleep(1)
session.put("acknowledged", b"data")
session.abort()
kill(*nodes[:2])
shutil.rmtree(CLUSTER / nodes[0] / "data")
dev("heal")
start(*nodes[: 2 if "control" in sys.argv else 1])
run("plait", "health", "--node", nodes[0], "--wait", "30s", check=True)
time.sleep(3)

deadline = now() + 20
while not (caught_up := at().status()["caught_up"]) and now() < deadline:
    time.sleep(0.5)
there = attempt(lambda: at().exists("acknowledged"))
check("plait status", not caught_up or there is not False, f"caught up: {caught_up}; the file shows: {there}")

dev("up")
deadline = now() + 30
while not at().exists("acknowledged") and now() < deadline:
    time.sleep(0.5)
check("the write shows once the silent machine is back (control)", at().exists("acknowledged"), "looked")

verdict("no 'caught up' while an acknowledged write does not show")
