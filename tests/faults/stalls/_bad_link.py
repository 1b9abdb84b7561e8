"""Two sites of three nodes in a private network namespace. One node of Arden lies behind a link that a case can spoil.
The clients and all other nodes have a perfect network. Needs root, iproute2 and nftables."""

import os
import subprocess
import sys
import threading
import time

from rig import CLUSTER, at, config, inside, leave, refused, run, spawn, timed

waits, acks, errors = [], [], []
_machine = []


def up(bad, tries=1):
    """Runs the case anew in each try, until one fails."""
    if not inside():
        command, env = ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "PLAIT_CASE_INSIDE": "1"}
        leave(next(filter(None, (spawn(command, env=env).wait() for _ in range(tries))), 0))
    hosts = {
        f"{site}-{k}": f"192.0.2.{s + 1}{k}" for s, site in enumerate(("arden", "brisk")) for k in range(3)
    }
    holder = spawn(["unshare", "-n", "sh", "-c", "echo; exec sleep 900"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    _machine.extend(["nsenter", "-t", str(holder.pid), "-n"])
    here = [
        "link set lo up",
        f"link add name wire type veth peer name wire netns {holder.pid}",
        "link set wire up",
    ]
    here += [f"addr add {host}/24 dev wire" for node, host in hosts.items() if node != bad]
    run("ip", "-batch", "-", input="\n".join(here), check=True)
    run(
        *_machine,
        "ip",
        "-batch",
        "-",
        input=f"link set lo up\nlink set wire up\naddr add {hosts[bad]}/24 dev wire",
        check=True,
    )
    addresses = {node: f"{host}:{port}" for port, (node, host) in enumerate(hosts.items(), 7400)}
    sites = [
        f"--site={site}=" + ",".join(addresses[f"{site}-{k}"] for k in range(3))
        for site in ("arden", "brisk")
    ]
    run(
        "plait",
        "init",
        CLUSTER,
        "--threads",
        "1",
        "--retention",
        "2s",
        "--space-limit",
        "700MiB",
        *sites,
        check=True,
    )
    for node in hosts:
        command = ["plait", "node", "--config", CLUSTER / node / "node.toml"]
        spawn(_machine * (node == bad) + command, stderr=open(CLUSTER / node / "log", "w"))
    for site in "arden", "brisk":
        run("plait", "--config", config(site), "health", "--strict", "--wait", "20s", check=True)


def drop(condition):
    """Drops the packets on that link that meet an nftables condition, both ways. `None` mends it."""
    rule = "" if condition is None else f'iifname "wire" {condition} drop'
    rules = f"flush ruleset\ntable ip case {{\nchain in {{\ntype filter hook input priority 0\n{rule}\n}}\n}}"
    for side in [], _machine:
        run(*side, "nft", "-f", "-", input=rules, check=True)


def _write(site, k, size, pause):
    session, data = at(site), os.urandom(size)
    while True:
        seconds, outcome = timed(lambda: session.put(f"{site}/{k}", data))
        acks.append((round(seconds, 1), site))
        errors.extend([outcome] * refused(outcome))
        time.sleep(max(0, pause - seconds))


def _probe(site, other, k):
    writer, reader = at(site, timeout=90), at(other, timeout=90)
    while True:
        writer.put(f"{site}/probe-{k}", b"x")
        token = writer.token()
        waits.append((round(timed(lambda: reader.wait_for(token, timeout=90))[0], 1), f"{site} to {other}"))
        time.sleep(0.1)


def load(size, pause, sessions=9):
    """At each site, so many sessions put `size` bytes every `pause` seconds, and as many time a hand-off to the other site."""
    for site, other in ("arden", "brisk"), ("brisk", "arden"):
        for k in range(sessions):
            threading.Thread(target=_write, args=(site, k, size, pause), daemon=True).start()
            threading.Thread(target=_probe, args=(site, other, k), daemon=True).start()


def measure(fault):
    """The longest hand-off, the longest acknowledgement and the errors, for one fault."""
    waits.clear(), acks.clear(), errors.clear()
    fault()
    drop(None)
    time.sleep(5)
    return max(waits, default=(99, "none ended")), max(acks, default=(99, "none ended")), list(errors)
