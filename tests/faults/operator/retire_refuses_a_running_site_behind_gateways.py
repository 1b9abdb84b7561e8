# needs root
"""Two sites with gateways. As the manual intends, the firewall lets Arden, where the operator sits, reach only the public address of
Brisk's gateway. Brisk runs, Arden hears it, and Arden's status shows that it has yet to receive Brisk's backlog. `plait admin retire brisk`
without `--force` must refuse, or Arden must get every acknowledged file. The control leaves out the firewall. Needs root, `ip` and `nft`."""

import ctypes
import random
import re
import subprocess
import sys
import time

assert ctypes.CDLL(None).unshare(0x40000000) == 0, "cannot make a network namespace"
from rig import TMP, attempt, check, plait, run, spawn, verdict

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
admin("cap", "arden", "brisk", "2", check=True)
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

files = {f"results/{k}": random.randbytes(1 << 16) for k in range(400)}
with at("brisk") as s:
    s.put_many(files)
time.sleep(2)
link = at("arden").status()["links"][0]
print("Arden's status of Brisk:", link)
check(
    "Arden hears Brisk, and knows of its backlog (control)",
    link["reachable"] and link["lag_bytes"] > 1 << 20,
    link["lag_bytes"],
)

retire = admin("retire", "brisk", "--yes")
print("retire exits", retire.returncode, retire.stdout.strip(), retire.stderr.strip())
if retire.returncode:
    check("retire", True, "refused")
else:
    time.sleep(10)
    s = at("arden", timeout=10)
    got = attempt(lambda: s.get_many(list(files)))
    lost = len(files) if isinstance(got, Exception) else sum(a != b for a, b in zip(got, files.values()))
    check("acknowledged files that no site has after the retirement", not lost, f"{lost} of {len(files)}")
    print("at arden:", {key: s.status()[key] for key in ("caught_up", "missing")})

verdict("`retire` without `--force` to refuse a running site whose backlog the operator's own site can see")
