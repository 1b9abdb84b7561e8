# needs root
"""Brisk is `outbound_only`, so nobody at Arden can dial it, and neither can the operator there. The operator moves Arden's gateway from
arden-0 to arden-1, as before replacing that machine. All nodes stay up, and both public addresses stay open. Either the command refuses,
or the sites go on hearing each other. The control lets the operator reach Brisk. Needs root, `ip` and `nft`."""

import ctypes
import re
import subprocess
import sys
import time

assert ctypes.CDLL(None).unshare(0x40000000) == 0, "cannot make a network namespace"
from rig import TMP, attempt, check, plait, refused, run, spawn, verdict

DIR, OPERATORS = TMP / "cluster", 4242
run("ip", "link", "set", "lo", "up", check=True)
run(
    "plait",
    "init",
    DIR,
    "--threads",
    "1",
    "--site",
    "arden=127.0.1.1:7401,127.0.1.2:7402",
    "--site",
    "brisk=127.0.2.1:7403,127.0.2.2:7404",
    check=True,
)
for file in DIR.glob("*/node.toml"):
    file.write_text(re.sub(r'(?m)^bind = ".*:(\d+)"', r'bind = "0.0.0.0:\1"', file.read_text()))
    spawn(["plait", "node", "--config", file], stderr=subprocess.DEVNULL)


def admin(verb, *args, **options):
    return run("plait", "admin", verb, DIR, *args, group=OPERATORS, **options)


def at(site, **options):
    return plait.connect(f"{DIR}/{site}.toml", "c", **options)


def healthy():
    for site in ("arden", "brisk"):
        run("plait", "--config", DIR / f"{site}.toml", "health", "--strict", "--wait", "40", check=True)


healthy()
admin("gateways", "arden", "arden-0=127.0.9.1:7401", check=True)
admin("gateways", "brisk", "brisk-0=127.0.9.2:7403", check=True)
file = DIR / "topology.toml"
text = file.read_text().replace('name = "brisk"', 'name = "brisk"\noutbound_only = true')
file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
admin("apply", check=True)
if "control" not in sys.argv:
    rule = f"meta skgid {OPERATORS} ip daddr 127.0.2.0/24 drop"
    run(
        "nft",
        "-f",
        "-",
        input=f"table ip wall {{\n chain out {{\n type filter hook output priority 0\n {rule}\n }}\n}}\n",
        check=True,
    )
time.sleep(3)
healthy()


def flush(site, timeout):
    s = at(site)
    s.put(site, b"x")
    return attempt(lambda: s.flush(timeout=timeout))


check("a flush before the change (control)", not refused(outcome := flush("arden", 20)), repr(outcome))
change = admin("gateways", "arden", "arden-1=127.0.9.3:7402")
print("gateways exits", change.returncode, change.stdout.strip(), change.stderr.strip())
time.sleep(20)
for site in ("arden", "brisk"):
    check(f"a flush at {site}", not refused(outcome := flush(site, 20)), repr(outcome))
    status = at(site).status()
    print(site, "runs version", status["topology_version"], status["links"])
verdict("the sites to stay in touch after a change of gateways, or the change to be refused")
