# xfail
# also: advised
"""After a power cut three of five nodes come back, and the operator vouches. An exclusive creation must then
work. With `advised` the command must name the absent nodes instead, and the operator does what it says."""

import sys
import time

import fsspec
from rig import CLUSTER, attempt, check, config, kill, refused, run, start, up, verdict
from routes import at_node

NODES = [f"arden-{k}" for k in range(5)]


def vouch():
    return run("plait", "admin", "vouch", CLUSTER, "arden", check=True).stderr


up("--threads", "1", nodes=5)
# With both copies on the absent nodes, no index could be rebuilt, whatever the operator says.
with at_node(NODES[0]) as session:
    session.put("f", b"x")
kill(*NODES)
start(*NODES[:3])
time.sleep(5)
said = vouch()
if "advised" in sys.argv:
    check("the command names them", "arden-3, arden-4" in said and "vouch again" in said, said)
    run("plait", "admin", "remove", CLUSTER, "arden-3", "--force", "--yes", check=True)
    check("the second has nothing to add", not (said := vouch()), said)
files = fsspec.filesystem("plait", config=config(), timeout=15)
outcome = attempt(lambda: files.pipe_file("c/new", b"x", mode="create"))
check("an exclusive creation", not refused(outcome), repr(outcome))
verdict("a name to be created")
