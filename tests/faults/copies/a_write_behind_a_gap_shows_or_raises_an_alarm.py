"""A site of five machines is split. One job's write is acknowledged on machines 0 and 1, and then another
job's on machines 0 and 2. Machines 0 and 1 lose their disks, and the split heals. The second write has lost
only one of its disks. It must show, or at the least `plait health --strict` must fail, so that an operator
looks. In the control machine 1 keeps its disk."""

import os
import re
import shutil
import signal
import sys
import time
from pathlib import Path

from rig import CLUSTER, at, attempt, check, config, dev, kill, now, pid_of, plait, run, up, verdict


def at_node(node):
    """A session whose client file lists only this node."""
    address = re.search(r'bind = "(.*)"', (CLUSTER / node / "node.toml").read_text())[1]
    path = CLUSTER / f"only-{node}.toml"
    path.write_text(
        re.sub(r"nodes = \[.*?\]", f'nodes = ["{address}"]', Path(config()).read_text(), count=1, flags=re.S)
    )
    path.chmod(0o600)
    return plait.connect(path, "c", timeout=15)


up("--node-links", "--threads", "1", nodes=5)
nodes = [f"arden-{number}" for number in range(5)]
first, second = at_node(nodes[0]), at_node(nodes[0])
os.kill(pid_of(nodes[2]), signal.SIGSTOP)
for near in nodes[:3]:
    for far in nodes[3:]:
        dev("partition", near, far)
time.sleep(1)
first.put("first", b"data")
kill(nodes[1])
os.kill(pid_of(nodes[2]), signal.SIGCONT)
second.put("second", b"data")
kill(nodes[0])
first.abort()
second.abort()
for node in nodes[: 1 if "control" in sys.argv else 2]:
    shutil.rmtree(CLUSTER / node / "data")
dev("heal")
dev("up")

deadline = now() + 40
while not (shows := attempt(lambda: at().exists("second")) is True) and now() < deadline:
    time.sleep(1)
health, status = run("plait", "health", "--strict"), at().status()
said = f"{(health.stdout + health.stderr).strip()}; caught up: {status['caught_up']}; gaps: {status['gaps']}"
check("the second write", shows or health.returncode, f"shows: {shows}; {said}")

verdict("an acknowledged write with a sound copy to show, or to raise an alarm")
