# also: own
"""`plait grow` gives Arden five more machines, of which none runs yet. Before any `apply`, a node at Brisk
restarts from its folder in the deployment directory, as with a shared file system or a re-installed
machine. Arden, where nothing has failed, must go on serving. In the control that node restarts before
`grow`. With `own` it is one of Arden's."""

import socket
import sys
import time

from rig import CLUSTER, at, attempt, check, kill, run, start, up, verdict

up(sites="arden,brisk", nodes=3)
with at() as session:
    session.put("f", b"flushed")
    session.flush()


def address(number):
    with socket.socket() as probe:
        probe.bind(("", 0))
        return f"127.0.7.{number + 1}:{probe.getsockname()[1]}"


def grow():
    run("plait", "grow", CLUSTER, "--site", "arden=" + ",".join(map(address, range(5))), check=True)


def restart():
    node = "arden-1" if "own" in sys.argv else "brisk-1"
    kill(node)
    attempt(lambda: start(node))


for step in (restart, grow) if "control" in sys.argv else (grow, restart):
    step()
time.sleep(5)
seen = attempt(lambda: at(timeout=5).get("f"))
check("a read at Arden", seen == b"flushed", seen)
verdict("a sound site to serve until its new nodes run")
