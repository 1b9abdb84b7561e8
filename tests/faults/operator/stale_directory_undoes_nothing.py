"""An operator backs up the deployment directory after `plait init`, as the manual says, and later adds the
site Corvel. The directory is lost and restored from that backup. The operator then adds a machine at Arden
and one at Brisk by the manual's steps: `grow`, start the node, `apply`. A command or a node may refuse, but
the cluster must not forget Corvel: what a job writes there must still reach Arden. The control runs `plait
admin pull` on the restored directory first."""

import shutil
import socket
import subprocess
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, config, dev, refused, run, spawn, verdict

dev("up", "--sites", "arden,brisk", "--rtt", "20")
restored = TMP / "restored"
shutil.copytree(CLUSTER, restored, ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))

dev("add", "corvel", "--nodes", "3")
run("plait", "admin", "apply", CLUSTER, check=True)
run("plait", "--config", config("corvel"), "health", "--strict", "--wait", "60s", check=True)
with at("corvel") as s:
    s.put("before", b"x")
    s.flush()

if "control" in sys.argv:
    run("plait", "admin", "pull", restored, check=True)
grown = []
for site in ("arden", "brisk"):
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    (TMP / "hosts").write_text(f"{site} 127.0.0.1:{port} new-{site}\n")
    grow = run("plait", "grow", restored, "--hosts", TMP / "hosts")
    grown += grow.stdout.split()[:1]
    print("grow:", grow.returncode, grow.stdout.strip())
for node in grown:
    spawn(["plait", "node", "--config", restored / node / "node.toml"], stderr=subprocess.DEVNULL)
time.sleep(5)
apply = run("plait", "admin", "apply", restored, stdin=subprocess.DEVNULL)
print("apply:", apply.returncode, apply.stdout.strip(), apply.stderr.strip())

job = at("corvel", timeout=15)
job.put("after", b"acknowledged at corvel")
flushed = attempt(lambda: job.flush(timeout=15))
time.sleep(3)
status = at("arden").status()
print(
    "arden: caught_up",
    status["caught_up"],
    "|",
    run("plait", "--config", config("arden"), "health", "--strict").stdout.strip(),
)
check(
    "the sites that Arden knows",
    "corvel" in [it["site"] for it in status["links"]],
    [it["site"] for it in status["links"]],
)
check("a flush at Corvel", not refused(flushed), flushed)
seen = attempt(lambda: at("arden").get("after"))
check("Corvel's file at Arden", seen == b"acknowledged at corvel", seen)

verdict("a stale deployment directory to take back no site")
