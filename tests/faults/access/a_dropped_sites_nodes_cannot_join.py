"""Dunmore is added to the directory and installed, but the operator drops it with `pull` before any `apply`. Its machines
start later. They must get none of the cluster's data."""

import shutil
import socket
import subprocess
import time

from rig import TMP, check, now, run, spawn, verdict

DIR, SECRET = TMP / "cluster", "the genome of a patient"
ports = [socket.create_server(("127.0.0.1", 0)) for _ in range(4)]
for n, site in enumerate(("arden", "dunmore")):
    hosts = (f"{site} 127.0.0.1:{ports[2 * n + k].getsockname()[1]} {site}{k}\n" for k in range(2))
    (TMP / site).write_text("".join(hosts))


def install(verb, site):
    run("plait", verb, DIR, "--hosts", TMP / site, "--threads", "1", check=True)
    return [shutil.copytree(DIR / f"{site}-{k}", TMP / f"{site}-{k}") for k in range(2)]


def boot(machines):
    for machine in machines:
        ports.pop(0).close()
        spawn(["plait", "node", "--config", machine / "node.toml"], stderr=subprocess.DEVNULL)


boot(install("init", "arden"))
arden = "plait", "--config", DIR / "arden.toml"
run(*arden, "health", "--wait", "60s", check=True)
run(*arden, "put", "-", "c/secret", input=SECRET, check=True)
dunmore = install("grow", "dunmore")
run("plait", "admin", "pull", DIR, check=True)

boot(dunmore)
end = now() + 10
while not (found := run("grep", "-rlaF", SECRET, *dunmore).stdout) and now() < end:
    time.sleep(0.5)
assert all((machine / "data").exists() for machine in dunmore), "Dunmore's nodes did not start"
check("the file on Dunmore's disks", not found, found or "nowhere")
verdict("the keys of a dropped site to be of no use")
