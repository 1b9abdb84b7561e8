"""Dunmore is added to the directory, and a second operator takes a copy of that to install and apply it. Arden is out of reach
meanwhile. The first operator, who reaches only Arden, runs `pull`. Once the sites meet, Dunmore must still be part of the cluster, and
what it has acknowledged must reach Brisk. With `control`, nobody pulls."""

import shutil
import signal
import socket
import subprocess
import sys

from rig import TMP, attempt, check, plait, refused, run, spawn, verdict

DIR, COPY, SITES = TMP / "cluster", TMP / "copy", ("arden", "brisk", "dunmore")
ports = {site: [socket.create_server(("127.0.0.1", 0)) for _ in range(2)] for site in SITES}
nodes = {}


def install(verb, *sites):
    hosts = (
        f"{site} 127.0.0.1:{port.getsockname()[1]} {site}{k}\n"
        for site in sites
        for k, port in enumerate(ports[site])
    )
    (TMP / "hosts").write_text("".join(hosts))
    run("plait", verb, DIR, "--hosts", TMP / "hosts", "--threads", "1", check=True)
    for node in (f"{site}-{k}" for site in sites for k in range(2)):
        shutil.copytree(DIR / node, TMP / node)


def boot(site):
    for port in ports[site]:
        port.close()
    nodes[site] = [
        spawn(["plait", "node", "--config", TMP / f"{site}-{k}" / "node.toml"], stderr=subprocess.DEVNULL)
        for k in range(2)
    ]


def send(number, *sites):
    for site in sites:
        for node in nodes[site]:
            node.send_signal(number)


def at(site):
    return plait.connect(COPY / f"{site}.toml", "c", timeout=60)


def carry(source, target, name, seconds):
    """Whether a file that one site has acknowledged shows at another."""
    writer = at(source)
    writer.put(name, b"result")
    reader = at(target)
    reader.wait_for(writer.token(), seconds)
    return reader.get(name) == b"result"


install("init", "arden", "brisk")
boot("arden")
boot("brisk")
run("plait", "--config", DIR / "arden.toml", "health", "--wait", "60s", check=True)
install("grow", "dunmore")
shutil.copytree(DIR, COPY)
assert carry("arden", "brisk", "first", 60)

send(signal.SIGKILL, "arden")
boot("dunmore")
run("plait", "admin", "apply", COPY, check=True)
assert carry("dunmore", "brisk", "joined", 60)

send(signal.SIGSTOP, "brisk", "dunmore")
boot("arden")
if "control" not in sys.argv:
    pulled = run("plait", "admin", "pull", DIR)
    print("pull:", pulled.returncode, pulled.stdout, pulled.stderr)
send(signal.SIGCONT, "brisk", "dunmore")
assert carry("arden", "brisk", "healed", 60) and carry("brisk", "arden", "back", 60)

outcome = attempt(lambda: carry("dunmore", "brisk", "later", 30))
check("a later write at Dunmore, read at Brisk", outcome and not refused(outcome), repr(outcome))
verdict("a site that was applied and runs to stay in the cluster")
