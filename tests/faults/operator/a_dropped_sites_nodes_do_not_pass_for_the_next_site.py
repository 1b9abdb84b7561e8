"""`apply` refuses the new site dunmore as too small, and says to stop it and run `plait admin pull`. The operator does that, and adds elgin
instead. Later elgin goes down, and dunmore's machines start their nodes again, as after a reboot. Arden must not take them for elgin,
and a key of dunmore must not work as one of elgin. The control renews all keys once elgin has joined."""

import os
import shutil
import socket
import subprocess
import sys
import time

from rig import TMP, attempt, check, plait, refused, run, spawn, verdict

DIR = TMP / "cluster"
ports = [socket.create_server(("127.0.0.1", 0)) for _ in range(6)]
for n, site in enumerate(("arden", "dunmore", "elgin")):
    (TMP / site).write_text(
        "".join(f"{site} 127.0.0.1:{ports[2 * n + k].getsockname()[1]} {site}{k}\n" for k in range(2))
    )
[port.close() for port in ports]
command = lambda *args, check=True: run("plait", *args, stdin=subprocess.DEVNULL, check=check)
machines = lambda site: [TMP / f"{site}-{k}" for k in range(2)]
boot = lambda site: [
    spawn(["plait", "node", "--config", it / "node.toml"], stderr=subprocess.DEVNULL) for it in machines(site)
]


def install(verb, site):
    command(verb, DIR, "--hosts", TMP / site, "--threads", "2")
    for machine in machines(site):
        shutil.copytree(DIR / machine.name, machine)


def stop(nodes):
    [node.terminate() for node in nodes]
    [node.wait() for node in nodes]


install("init", "arden")
boot("arden")
command("--config", DIR / "arden.toml", "health", "--wait", "20s")
with plait.connect(DIR / "arden.toml", "c") as s:
    s.put("before", os.urandom(30 << 20))

install("grow", "dunmore")
for machine in machines("dunmore"):
    (machine / "node.toml").write_text('space_limit = "16MiB"\n' + (machine / "node.toml").read_text())
nodes = boot("dunmore")
time.sleep(4)
refusal = command("admin", "apply", DIR, check=False).stderr
check("apply (control)", "plait admin pull" in refusal, "refuses dunmore")
stop(nodes)
command("admin", "pull", DIR)

install("grow", "elgin")
nodes = boot("elgin")
time.sleep(2)
command("admin", "apply", DIR, "--wait")
if "control" in sys.argv:
    command("admin", "rotate", DIR)
    for machine in machines("arden") + machines("elgin"):
        shutil.copy(DIR / machine.name / "node.pem", machine)
    command("admin", "rotate", DIR, "--finish")
stop(nodes)
time.sleep(12)

nodes = boot("dunmore")
time.sleep(8)
status = command("--config", DIR / "arden.toml", "status").stdout
link = next(" ".join(line.split()) for line in status.splitlines() if line.startswith("elgin"))
check("arden's link to elgin, which is stopped, while dunmore runs", not link.startswith("elgin up"), link)
stop(nodes)

for old, new in zip(machines("dunmore"), machines("elgin")):
    shutil.copy(old / "node.pem", new)
boot("elgin")
with plait.connect(DIR / "arden.toml", "c") as s:
    s.put("after", b"ACGT")
    flushed = attempt(lambda: s.flush(15))
check(
    "a flush to nodes that have dunmore's keys", refused(flushed), "fails" if refused(flushed) else "succeeds"
)

verdict("the keys of a dropped site to be no use as those of the next")
