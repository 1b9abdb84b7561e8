# needs root
"""Two sites with gateways. The firewall lets the operator at Arden reach only the public address of
Brisk's gateway. One machine of Brisk dies, and another restarts, so `plait flush` fails there until the
dead one is removed or the operator vouches. `remove` refuses, and docs/wan.md says that "`plait admin`
works from any one site", so `vouch` must work. The control leaves out the firewall. Needs root, `ip` and
`nft`."""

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
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()
with at("brisk") as session:
    session.put("f", b"flushed")
    session.flush()
for node in ("brisk-2", "brisk-1"):
    nodes[node].kill()
    nodes[node].wait()
start("brisk-1")
run("plait", "--config", DIR / "brisk.toml", "health", "--wait", "30", check=True)

done = admin("vouch", "brisk")
check("vouch", done.returncode == 0, done.stderr or done.stdout)
flushed = attempt(lambda: at("brisk").flush_site(timeout=5))
check("a flush of the site afterwards", not refused(flushed), repr(flushed))
verdict("`vouch` to work from any one site")
