"""Moves stopped nodes to other machines, and keeps the old ones' folders in `TMP`."""

import re
import shutil
import subprocess
import time

from rig import CLUSTER, TMP, kill, run, spawn


def start_from(folder, log=subprocess.DEVNULL):
    return spawn(["plait", "node", "--config", folder / "node.toml"], stderr=log)


def move(nodes):
    """The new machines start from the old topology. The site's client file for them is `SITE.new`."""
    kill(*nodes)
    topology, site = CLUSTER / "topology.toml", nodes[0].split("-")[0]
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
    run("plait", "credential", CLUSTER, site, "new", "--write-all", check=True)
    run("plait", "--config", CLUSTER / f"{site}.new.toml", "health", "--strict", "--wait", "100", check=True)
