# xfail sometimes
"""Two of a site's three nodes are stopped, copied to other machines, and given those addresses by `apply`. Their old machines then
start again, with no partition. Jobs still have the first client file, which also lists the node that stayed. No job may miss a
published file, and each put that succeeds must show at the site. In the control only one old machine starts."""

import re
import shutil
import subprocess
import sys
import time

from rig import CLUSTER, TMP, A, at, attempt, check, config, kill, now, refused, run, spawn, up, verdict


def start_from(folder):
    return spawn(["plait", "node", "--config", folder / "node.toml"], stderr=subprocess.DEVNULL)


def move(nodes):
    kill(*nodes)
    topology = CLUSTER / "topology.toml"
    for node in nodes:
        (CLUSTER / node).rename(TMP / node)
        shutil.copytree(TMP / node, CLUSTER / node, ignore=shutil.ignore_patterns("log", "pid"))
        old = re.search(r'bind = (".*")', (TMP / node / "node.toml").read_text())[1]
        for file in topology, CLUSTER / node / "node.toml":
            file.write_text(file.read_text().replace(old, old.replace("127.0.0.1", "127.0.0.2")))
    topology.write_text(topology.read_text().replace("version = 1", "version = 2"))
    apply = ["plait", "admin", "apply", CLUSTER, "--yes"]
    assert any(run(*apply).returncode == 0 or time.sleep(1) for _ in range(20))
    for node in nodes:
        start_from(CLUSTER / node)
    run("plait", "credential", CLUSTER, "arden", "new", "--write-all", check=True)
    run("plait", "--config", config("arden.new"), "health", "--strict", "--wait", "100", check=True)


up(nodes=3)
with at() as session:
    session.put("first", b"x")
move(A[:2])
with at() as session:
    session.put("published", b"x")
old = [start_from(TMP / node) for node in A[: 1 if "control" in sys.argv else 2]]


def put(path):
    with at(timeout=3) as session:
        session.put(path, b"x")


seen, saved, deadline = [], [], now() + 25
while now() < deadline:
    seen.append(attempt(lambda: at(timeout=3).exists("published")))
    if not refused(attempt(lambda: put(f"f{len(seen)}"))):
        saved.append(f"f{len(seen)}")
    time.sleep(0.2)
check("new sessions that miss the published file", False not in seen, f"{seen.count(False)} of {len(seen)}")
for process in old:
    process.kill()
health = run("plait", "--config", config("arden.new"), "health", "--wait", "45")
check("health once the old machines have stopped", health.returncode == 0, health.stdout + health.stderr)
got = attempt(lambda: at("arden.new", timeout=15).get_many(["first", "published", *saved]).count(None))
check("saved files that the site lacks", got == 0, f"{got!r} of {len(saved) + 2}")
verdict("the old machines to serve no job")
