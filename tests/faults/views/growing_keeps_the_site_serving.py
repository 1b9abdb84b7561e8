# also: first
"""An operator grows a cluster of one site from three machines to seven by the manual's steps: `grow`, start
the nodes, `apply`. One of the new machines fails to start. No old node stops, and six of seven are up, so
jobs must go on reading. A command may also refuse so large a step. The control starts all four. Variant:
`first` (the site is grown while it is shut down, and the four new nodes start first). A job must then find a
published file, wait or fail, and never be told that it is missing. Its control starts the old nodes first."""

import socket
import subprocess
import sys
import time

from rig import CLUSTER, TMP, A, at, attempt, check, config, dev, now, plait, run, spawn, up, verdict

up(nodes=3)
with at() as s:
    s.put("f", b"x")

for node in A if "first" in sys.argv and "control" not in sys.argv else ():
    dev("stop", node)
free = [socket.create_server(("127.0.0.1", 0)) for _ in range(4)]
(TMP / "hosts").write_text(
    "".join(f"arden 127.0.0.1:{it.getsockname()[1]} new-{k}\n" for k, it in enumerate(free))
)
for it in free:
    it.close()
new = run("plait", "grow", CLUSTER, "--hosts", TMP / "hosts").stdout.split()[::2]
for node in new if {"control", "first"} & set(sys.argv) else new[:3]:
    spawn(["plait", "node", "--config", CLUSTER / node / "node.toml"], stderr=subprocess.DEVNULL)
time.sleep(3)
if "first" in sys.argv:
    run("plait", "credential", CLUSTER, "arden", "kim", "--write-all", check=True)
    began, misses = now(), 0
    while now() < began + 20:
        misses += (
            attempt(lambda: plait.connect(CLUSTER / "arden.kim.toml", "c", timeout=2).exists("f")) is False
        )
        time.sleep(0.5)
    check("new sessions told that the file is missing", misses == 0, misses)
    verdict('no "not found" for a published file')
print(run("plait", "admin", "apply", CLUSTER).stdout)

began = now()
while (got := attempt(lambda: at(timeout=5).get("f"))) != b"x" and now() < began + 45:
    time.sleep(1)
print(*run("plait", "--config", config(), "status").stdout.splitlines()[:2], sep="\n")
check(f"a read after {now() - began:.0f} s", got == b"x", got)

verdict("a site with a majority up, and no restart, to give views")
