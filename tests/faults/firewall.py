"""Two sites with gateways in a network namespace, and an operator at Arden. It needs root, `ip` and `nft`."""

import ctypes
import re
import subprocess

assert ctypes.CDLL(None).unshare(0x40000000) == 0, "cannot make a network namespace"
from rig import TMP, plait, run, spawn

DIR, OPERATORS = TMP / "cluster", 4242


def up_with_gateways(nodes_at_brisk):
    """Gives the nodes' processes."""
    run("ip", "link", "set", "lo", "up", check=True)
    brisk = ",".join(f"127.0.2.{k + 1}:{7403 + k}" for k in range(nodes_at_brisk))
    sites = "--site", "arden=127.0.1.1:7401,127.0.1.2:7402", "--site", f"brisk={brisk}"
    run("plait", "init", DIR, "--threads", "1", *sites, check=True)
    nodes = {file.parent.name: start(file.parent.name) for file in DIR.glob("*/node.toml")}
    healthy()
    admin("gateways", "arden", "arden-0=127.0.9.1:7401", check=True)
    admin("gateways", "brisk", "brisk-0=127.0.9.2:7403", check=True)
    return nodes


def start(node):
    file = DIR / node / "node.toml"
    file.write_text(re.sub(r'(?m)^bind = ".*:(\d+)"', r'bind = "0.0.0.0:\1"', file.read_text()))
    return spawn(["plait", "node", "--config", file], stderr=subprocess.DEVNULL)


def admin(verb, *args, **options):
    return run("plait", "admin", verb, DIR, *args, group=OPERATORS, **options)


def at(site, **options):
    return plait.connect(f"{DIR}/{site}.toml", "c", **options)


def healthy():
    for site in ("arden", "brisk"):
        run("plait", "--config", DIR / f"{site}.toml", "health", "--strict", "--wait", "40", check=True)


def make_brisk_outbound_only():
    file = DIR / "topology.toml"
    text = file.read_text().replace('name = "brisk"', 'name = "brisk"\noutbound_only = true')
    file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
    admin("apply", check=True)


def put_up_the_firewall():
    """Lets the operator reach only the public address of Brisk's gateway."""
    rule = f"meta skgid {OPERATORS} ip daddr 127.0.2.0/24 drop"
    chain = f"chain out {{\n type filter hook output priority 0\n {rule}\n }}"
    run("nft", "-f", "-", input=f"table ip wall {{\n {chain}\n}}\n", check=True)
