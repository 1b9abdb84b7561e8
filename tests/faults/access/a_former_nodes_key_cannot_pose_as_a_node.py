# also: replaced
"""Two nodes are removed, and their machines later come back from images that know nothing of that. A client
file from before the removal lists them beside the present nodes. No session may be served by them. With
`replaced` the nodes get new keys, and others run with the old ones at addresses in the file. With `control`
those do not start."""

import re
import shutil
import socket
import subprocess
import sys
import time

from rig import CLUSTER, TMP, A, at, attempt, check, config, dev, plait, run, spawn, up, verdict


def addresses(text):
    return re.findall(r'"([^"\s]+:\d+)"', text)


def listing(nodes, source):
    """The client file `source` with these addresses."""
    text = re.sub(r"nodes = \[[^]]*]", f"nodes = {nodes}", source.read_text())
    (TMP / "client.toml").write_text(text)
    return TMP / "client.toml"


up()
with at() as session:
    session.put("f", b"present")
former = addresses((CLUSTER / "topology.toml").read_text())
for node in A[:2]:
    shutil.copytree(CLUSTER / node, TMP / node, ignore=shutil.ignore_patterns("data", "log", "pid"))

if "replaced" in sys.argv:
    present, places = former, [socket.create_server(("127.0.0.1", 0)) for _ in former]
    former = [f"127.0.0.1:{place.getsockname()[1]}" for place in places]
    for file in TMP.glob("arden-?/*.toml"):
        for old, new in zip(present, former, strict=True):
            file.write_text(file.read_text().replace(old, new))
    run("plait", "admin", "rotate", CLUSTER, check=True)
    run("plait", "admin", "rotate", CLUSTER, "--finish", check=True)
    for place in places:
        place.close()
else:
    dev("add", "arden", "--nodes", "2")
    run("plait", "admin", "apply", CLUSTER, check=True)
    present = [it for it in addresses((CLUSTER / "topology.toml").read_text()) if it not in former]
    for node in A[:2]:
        run("plait", "admin", "drain", CLUSTER, node, "--wait", check=True)
        run("plait", "admin", "remove", CLUSTER, node, "--yes", check=True)
        dev("stop", node)

old_file = shutil.copy(config(), TMP / "old.toml")
if "control" not in sys.argv:
    for node in A[:2]:
        spawn(["plait", "node", "--config", TMP / node / "node.toml"], stderr=subprocess.DEVNULL)
    # A client that has an old file and reaches nobody else cannot know.
    run("plait", "--config", listing(former, old_file), "health", "--wait", "30", check=True)
    time.sleep(0.5)

file = listing(former + present, old_file)
seen = [attempt(lambda: plait.connect(file, "c").get("f")) for _ in range(20)]
check("what sessions read", seen == [b"present"] * 20, set(map(repr, seen)))

run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
file = listing(former, CLUSTER / "arden.kim.toml")
seen = attempt(lambda: plait.connect(file, "c", timeout=2).exists("f"))
check("a new file that reaches only them", isinstance(seen, plait.Error), repr(seen))
verdict("no answer from a node with a former key")
