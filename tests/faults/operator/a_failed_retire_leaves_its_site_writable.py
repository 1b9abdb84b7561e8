# needs root
# also: outbound
"""Two sound sites with gateways. The operator is at Arden, and the firewall lets them reach only the
public address of Brisk's gateway. With `outbound` Brisk is outbound-only too. They retire Arden. Either
that succeeds and Brisk hears of it, or it fails and Arden's jobs can still write. The control leaves out
the firewall. Needs root, `ip` and `nft`."""

import ctypes
import re
import subprocess
import sys
import time

assert ctypes.CDLL(None).unshare(0x40000000) == 0, "cannot make a network namespace"
from rig import TMP, attempt, check, plait, refused, run, spawn, verdict

DIR, OPERATORS = TMP / "cluster", 4242
run("ip", "link", "set", "lo", "up", check=True)
sites = ["arden=127.0.1.1:7401,127.0.1.2:7402", "brisk=127.0.2.1:7403,127.0.2.2:7404,127.0.2.3:7405"]
run("plait", "init", DIR, "--threads", "1", "--site", sites[0], "--site", sites[1], check=True)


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


def put_up_the_firewall():
    rule = f"meta skgid {OPERATORS} ip daddr 127.0.2.0/24 drop"
    chain = f"chain out {{\n type filter hook output priority 0\n {rule}\n }}"
    run("nft", "-f", "-", input=f"table ip wall {{\n {chain}\n}}\n", check=True)


nodes = {file.parent.name: start(file.parent.name) for file in DIR.glob("*/node.toml")}
healthy()
admin("gateways", "arden", "arden-0=127.0.9.1:7401", check=True)
admin("gateways", "brisk", "brisk-0=127.0.9.2:7403", check=True)
if "outbound" in sys.argv:
    file = DIR / "topology.toml"
    text = file.read_text().replace('name = "brisk"', 'name = "brisk"\noutbound_only = true')
    file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
    admin("apply", check=True)
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()
with at("arden") as session:
    session.put("f", b"flushed")
    session.flush()

done = admin("retire", "arden", "--yes")
print("retire exits", done.returncode, done.stdout, done.stderr)
time.sleep(2)
if done.returncode == 0:
    check("Brisk's other sites", not (links := at("brisk").status()["links"]), links)
    check("the file at Brisk", (seen := attempt(lambda: at("brisk").get("f"))) == b"flushed", seen)
else:
    put = attempt(lambda: at("arden", timeout=5).put("later", b"x"))
    check("a put at Arden after the command has failed", not refused(put), repr(put))
    for verb in ("apply", "pull") * ("advice" in sys.argv):
        print(verb, admin(verb, input="yes\n").stderr)
verdict("`retire` to retire a site, or to leave it writable")
