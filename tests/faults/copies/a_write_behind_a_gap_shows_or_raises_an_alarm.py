"""A site of five machines is split. One job's write is acknowledged on machines 0 and 1, and then another
job's on machines 0 and 2. Machines 0 and 1 lose their disks, and the split heals. The second write has lost
only one of its disks. It must show, or at the least `plait health --strict` must fail, so that an operator
looks. In the control machine 1 keeps its disk."""

import os
import shutil
import signal
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, pid_of, run, up, verdict
from routes import at_node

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
