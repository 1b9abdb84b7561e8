# also: three
"""A sound site of three is to get five more machines. The operator runs `plait grow`, and installs the new
nodes one after another, as the manual's loop does. After the first has started, and before any `plait
admin apply`, the site must go on serving: all three old nodes run, and nothing has failed. With `three` it
gets three more, and `plait flush` must go on working. The control starts all new nodes."""

import socket
import subprocess
import sys
import time

from rig import CLUSTER, at, attempt, check, config, refused, run, spawn, up, verdict

NEW = 3 if "three" in sys.argv else 5
up(sites="arden,brisk", nodes=3)
with at() as session:
    session.put("f", b"flushed")
    session.flush()


def address(number):
    with socket.socket() as probe:
        probe.bind(("", 0))
        return f"127.0.7.{number + 1}:{probe.getsockname()[1]}"


grown = run(
    "plait", "grow", CLUSTER, "--threads", "1", "--site", "arden=" + ",".join(map(address, range(NEW)))
)
nodes = [line.split()[0] for line in grown.stdout.splitlines()]
check(
    "grow adds the nodes, or refuses (control)", len(nodes) == NEW or grown.returncode, nodes or grown.stderr
)
for node in nodes if "control" in sys.argv else nodes[:1]:
    spawn(["plait", "node", "--config", CLUSTER / node / "node.toml"], stderr=subprocess.DEVNULL)
time.sleep(6)

seen = attempt(lambda: at(timeout=5).get("f"))
check("a read", seen == b"flushed", seen)
flushed = attempt(lambda: at(timeout=5).flush_site(timeout=6))
check("a flush of the site", not refused(flushed), flushed)
print(run("plait", "--config", config(), "health").stderr)
verdict("a sound site to serve while its new nodes are installed one by one")
