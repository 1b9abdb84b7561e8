"""An operator backs up the deployment directory after `plait init`, as the manual says, and later adds two
machines, which take their share of the writes. The directory is restored from its backup, and two more
machines are added by the manual's steps: a `grow` for each, start the nodes, `apply`. A command or a node may
refuse, but no machine has failed, so every published file must stay readable. The control runs `plait admin
pull` on the restored directory first."""

import os
import shutil
import socket
import subprocess
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, dev, leave, now, run, spawn, up, verdict

up(nodes=3)
restored = TMP / "restored"
shutil.copytree(CLUSTER, restored, ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))
dev("add", "arden", "--nodes", "2")
run("plait", "admin", "apply", CLUSTER, "--wait", check=True)
files, only_there, used = {}, [], set()
while not only_there:
    if len(files) == 300:
        assert used >= {"arden-3", "arden-4"}, "the added machines take no writes"
        leave(3, "the added machines have shared no write, as when the balancer has parted them")
    time.sleep(0.1)  # After one slow sync, a lane stays with another partner for 10 s.
    name = f"results/{len(files)}"
    files[name] = os.urandom(1000)
    with at() as s:
        s.put(name, files[name])
    holders = {
        it.parents[3].name for it in CLUSTER.glob("*/data/lanes/*/*.seg") if files[name] in it.read_bytes()
    }
    used |= holders
    only_there += [name] * (holders == {"arden-3", "arden-4"})

if "control" in sys.argv:
    run("plait", "admin", "pull", restored, check=True)
grown = []
for machine in ("new-1", "new-2"):
    with socket.create_server(("127.0.0.1", 0)) as free:
        (TMP / "hosts").write_text(f"arden 127.0.0.1:{free.getsockname()[1]} {machine}\n")
    grown += run("plait", "grow", restored, "--hosts", TMP / "hosts").stdout.split()[:1]
print("grow adds", grown)
for node in grown:
    spawn(["plait", "node", "--config", restored / node / "node.toml"], stderr=subprocess.DEVNULL)
time.sleep(3)
apply = run("plait", "admin", "apply", restored, stdin=subprocess.DEVNULL)
print("apply:", apply.returncode, apply.stdout.strip(), apply.stderr.strip())

print(run("plait", "health", "--strict", "--wait", "45s").stderr.strip())
deadline = now() + 30
while (got := attempt(lambda: at(timeout=10).get_many(list(files)))) != list(
    files.values()
) and now() < deadline:
    time.sleep(1)
check(
    "the published files",
    got == list(files.values()),
    "are readable" if got == list(files.values()) else repr(got)[:200],
)

verdict("a stale deployment directory to put no new machine in the place of a live one")
