"""Moves nodes to other machines, and keeps the old ones' folders in `TMP`."""

import re
import shutil
import subprocess
import time

from rig import CLUSTER, TMP, kill, run, spawn


def start_from(folder, log=subprocess.DEVNULL):
    return spawn(["plait", "node", "--config", folder / "node.toml"], stderr=log)


def readdress(node, file):
    old = re.search(r'bind = (".*")', (CLUSTER / node / "node.toml").read_text())[1]
    file.write_text(file.read_text().replace(old, old.replace("127.0.0.1", "127.0.0.2")))


def edit_the_topology(nodes):
    topology = CLUSTER / "topology.toml"
    for node in nodes:
        readdress(node, topology)
    topology.write_text(topology.read_text().replace("version = 1", "version = 2"))


def copy_to_new_machines(nodes):
    for node in nodes:
        (CLUSTER / node).rename(TMP / node)
        shutil.copytree(TMP / node, CLUSTER / node, ignore=shutil.ignore_patterns("log", "pid"))
        readdress(node, CLUSTER / node / "node.toml")


def start_new_machines(nodes):
    """The site's client file for them is `SITE.new`."""
    site = nodes[0].split("-")[0]
    started = [start_from(CLUSTER / node) for node in nodes]
    run("plait", "credential", CLUSTER, site, "new", "--write-all", check=True)
    run("plait", "--config", CLUSTER / f"{site}.new.toml", "health", "--strict", "--wait", "100", check=True)
    return started


def move(nodes):
    """By force, so the old machines know nothing of it."""
    kill(*nodes)
    edit_the_topology(nodes)
    copy_to_new_machines(nodes)
    apply = ["plait", "admin", "apply", CLUSTER, "--yes", "--force"]
    assert any(run(*apply).returncode == 0 or time.sleep(1) for _ in range(20))
    start_new_machines(nodes)
