"""An operator backs up the deployment directory after `plait init`, as the manual says. Later two disks fail,
and a range is declared lost; the site serves again. The directory is then restored from its backup, and two
machines are added by the manual's steps: `grow`, start the node, `apply`. A command or a node may refuse, but
a loss is for good: the site must go on serving, with the same answers. The control runs `plait admin pull` on
the restored directory first."""

import os
import shutil
import socket
import subprocess
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, kill, now, refused, run, spawn, start, up, verdict

up(nodes=5)
restored = TMP / "restored"
shutil.copytree(CLUSTER, restored, ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))
data = os.urandom(1000)
with at() as s:
    s.put("lost", data)
holders = [it.parents[3].name for it in CLUSTER.glob("*/data/lanes/*/*.seg") if data in it.read_bytes()]
kill(*holders)
for node in holders:
    shutil.rmtree(CLUSTER / node / "data")
start(*holders)
deadline = now() + 60
while refused(status := attempt(lambda: at().status())) or not status["missing"]:
    assert now() < deadline, "nothing is listed as missing"
    time.sleep(1)
run("plait", "admin", "declare-lost", CLUSTER, status["missing"][0]["lane"], "--yes", check=True)
run("plait", "health", "--strict", "--wait", "60s", check=True)
files = {f"results/{k}": os.urandom(1000) for k in range(20)}
with at() as s:
    s.put_many(files)
    check(
        "the loss is declared (control)",
        not s.exists("lost") and s.get_many(list(files)) == list(files.values()),
        "yes",
    )

if "control" in sys.argv:
    run("plait", "admin", "pull", restored, check=True)
for machine in ("new-1", "new-2"):
    with socket.create_server(("127.0.0.1", 0)) as free:
        (TMP / "hosts").write_text(f"arden 127.0.0.1:{free.getsockname()[1]} {machine}\n")
    for node in run("plait", "grow", restored, "--hosts", TMP / "hosts").stdout.split()[:1]:
        spawn(["plait", "node", "--config", restored / node / "node.toml"], stderr=subprocess.DEVNULL)
    time.sleep(3)
    apply = run("plait", "admin", "apply", restored, stdin=subprocess.DEVNULL)
    print("apply:", apply.returncode, apply.stdout.strip(), apply.stderr.strip())

print(run("plait", "health", "--strict", "--wait", "30s").stderr.strip())
s = at(timeout=10)
check("ranges that are missing again", not (missing := s.status()["missing"]), missing)
check("whether the lost file exists", (got := attempt(lambda: s.exists("lost"))) is False, got)
got = attempt(lambda: s.get_many(list(files)))
check(
    "the files that were written after the loss",
    got == list(files.values()),
    got if refused(got) else "were read",
)

verdict("a stale deployment directory to take back no declared loss")
