# needs root
"""Two sound sites with gateways. The firewall lets the operator at Arden reach only the public address of Brisk's gateway. docs/wan.md says that
"`plait admin` works from any one site". The operator replaces all keys and takes a machine of Brisk out, by the manual's steps and without
`--force`. The control leaves out the firewall. Needs root, `ip` and `nft`."""

import ctypes
import re
import subprocess
import sys
import time

assert ctypes.CDLL(None).unshare(0x40000000) == 0, "cannot make a network namespace"
from rig import TMP, check, run, spawn, verdict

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
    "brisk=127.0.2.1:7403,127.0.2.2:7404,127.0.2.3:7405",
    check=True,
)
for file in DIR.glob("*/node.toml"):
    file.write_text(re.sub(r'(?m)^bind = ".*:(\d+)"', r'bind = "0.0.0.0:\1"', file.read_text()))
    spawn(["plait", "node", "--config", file], stderr=subprocess.DEVNULL)


def admin(verb, *args, **options):
    return run("plait", "admin", verb, DIR, *args, group=OPERATORS, **options)


def healthy():
    for site in ("arden", "brisk"):
        run("plait", "--config", DIR / f"{site}.toml", "health", "--strict", "--wait", "40", check=True)


healthy()
admin("gateways", "arden", "arden-0=127.0.9.1:7401", check=True)
admin("gateways", "brisk", "brisk-0=127.0.9.2:7403", check=True)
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

admin("rotate", check=True)  # The nodes run in this directory, so they have their files.
time.sleep(2)
for words in (
    ["rotate", "--finish", "--timeout", "5"],
    ["drain", "brisk-2", "--wait", "--timeout", "40"],
    ["remove", "brisk-2"],
):
    got = admin(*words, input="yes\n")
    check(" ".join(words[:2]), not got.returncode, (got.stderr.splitlines() or ["done"])[-1])
verdict("the manual's steps to work from one site")
