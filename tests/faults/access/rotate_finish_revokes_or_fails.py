"""An operator replaces a node's key: `plait admin rotate`, then moves (rather than copies) the new key file
to the node's machine, then `rotate --finish`. Either that fails, or the earlier key is revoked: a node that
is started with it again is shut out. The control copies the file."""

import shutil
import subprocess
import sys
import time

from rig import CLUSTER, TMP, at, check, kill, run, spawn, up, verdict

up(nodes=3)
directory, key = (
    TMP / "cluster",
    CLUSTER / "arden-0/node.pem",
)  # The operator's directory, and the file on the node's machine.
shutil.copytree(CLUSTER, directory, ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))
shutil.copy(key, TMP / "earlier.pem")

run("plait", "admin", "rotate", directory, "arden-0", check=True)
(shutil.copy if "control" in sys.argv else shutil.move)(directory / "arden-0/node.pem", key)
time.sleep(3)
finish = run("plait", "admin", "rotate", directory, "arden-0", "--finish")
print("--finish exits", finish.returncode, finish.stdout.strip(), finish.stderr.strip())

kill("arden-0")
shutil.copy(TMP / "earlier.pem", key)
spawn(["plait", "node", "--config", CLUSTER / "arden-0/node.toml"], stderr=subprocess.DEVNULL)
time.sleep(6)
is_up = next(node["up"] for node in at().status()["nodes"] if node["name"] == "arden-0")
check("the node with the earlier key is a member", finish.returncode != 0 or not is_up, is_up)

verdict("`rotate --finish` to revoke the earlier key, or to fail")
