"""Two of five machines acknowledge a write. One then loses its disk, and the other is silent but in the control."""

import shutil
import sys
import time

from rig import CLUSTER, at, check, dev, kill, now, run, start, up
from routes import at_node


def hide():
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


def bring_back():
    dev("up")
    deadline = now() + 30
    while not at().exists("acknowledged") and now() < deadline:
        time.sleep(0.5)
    check("the write shows once the silent machine is back (control)", at().exists("acknowledged"), "looked")
