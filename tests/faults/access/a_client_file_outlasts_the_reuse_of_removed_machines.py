"""Two of Arden's three machines are replaced by the manual's steps, and then reused for another cluster, on the same port. A user's client file
still lists all three. It "works while it can reach one of the nodes that it lists". The control leaves the two machines off."""

import subprocess
import sys
import time

from rig import CLUSTER, TMP, at, check, dev, run, spawn, up, verdict

up(nodes=3)
with at() as s:
    s.put("f", b"x")
    addresses = [node["address"] for node in s.status()["nodes"]]
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", "--output", TMP / "kim.toml", check=True)
for k in range(2):
    dev("add", "arden", "--nodes", "1")
    for command in (
        ["apply", CLUSTER],
        ["drain", CLUSTER, f"arden-{k}", "--wait"],
        ["remove", CLUSTER, f"arden-{k}", "--yes"],
    ):
        run("plait", "admin", *command, check=True)
time.sleep(3)  # The removed nodes stop.
if "control" not in sys.argv:
    (TMP / "hosts").write_text(f"trial {addresses[0]} one\ntrial {addresses[1]} two\n")
    run("plait", "init", TMP / "trial", "--hosts", TMP / "hosts", check=True)
    for file in TMP.glob("trial/*/node.toml"):
        spawn(["plait", "node", "--config", file], stderr=subprocess.DEVNULL)
    run("plait", "--config", TMP / "trial/trial.toml", "health", "--wait", "40", check=True)
failed = [
    got.stderr
    for _ in range(30)
    if (got := run("plait", "--config", TMP / "kim.toml", "cat", "c/f")).stdout != "x"
]
check("reads that fail", not failed, f"{len(failed)} of 30 {failed[:1]}")
verdict("a client file to work while one of its nodes is in reach")
