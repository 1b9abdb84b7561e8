# also: interrupted
"""In a partition, a step at Arden reads `input` and writes `log`. Both disks with `input` are then lost, so Arden has
published a lost range and lacks a shard, and Brisk holds `log` back. Corvel writes a new `log`, and is lost before that
one's cause has left. After `declare-lost --let-in`, the first `log` must be in a snapshot, though no site could read it
before. Control: there is no new `log`. With `interrupted` there is no Brisk, so no site gives views, and the first command
ends just after its declaration, since its output is closed."""

import os
import shutil
import subprocess
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, pid_of, run, spawn, start, up, verdict
from routes import at_node

SURVIVORS = ["arden"] if "interrupted" in sys.argv else ["arden", "brisk"]
up("--rtt", "20", "--threads", "1", "--mbit", "8", sites=",".join([*SURVIVORS, "corvel"]), nodes=3)
with at() as s:
    s.put("first", b"x")
    s.flush()
dev("partition", "arden")
with at_node(A[0]) as s:
    s.put("the-input", b"x")


def has_input(node):
    files = [it for it in (CLUSTER / node / "data/lanes").rglob("*") if it.is_file()]
    return any(b"the-input" in it.read_bytes() for it in files)


(survivor,) = [node for node in A if not has_input(node)]
with at_node(survivor) as s:
    s.stat("the-input")
    s.put("log", b"first\n")
time.sleep(1)
[os.kill(pid_of(node), 9) for node in A]
kill(*A)
[shutil.rmtree(CLUSTER / node / "data") for node in A if node != survivor]
start(*A)
dev("heal")
with at("corvel") as s:
    s.put("large", os.urandom(32 << 20))
with at("corvel") as s:
    s.stat("large")
    s.put("other" if "control" in sys.argv else "log", b"new\n")
time.sleep(2)
kill(*(f"corvel-{k}" for k in range(3)))
run("plait", "admin", "retire", CLUSTER, "corvel", "--yes", "--force", check=True)

# The status leaves the range out for a while, as the emptied nodes seek it.
deadline, steady = now() + 90, 0
while steady < 6:
    assert now() < deadline
    time.sleep(1)
    steady = steady + 1 if (missing := at().status()["missing"]) else 0
# Corvel's lane comes first, while Arden still gives no views.
lanes = sorted({it["lane"] for it in missing}, reverse=True)
if "interrupted" in sys.argv:
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    command = spawn(["plait", "admin", "declare-lost", "--let-in", CLUSTER, lanes[0]], **pipes)
    said = b""
    while b"Type yes" not in said:
        said += (more := command.stderr.read1())
        assert more, said
    command.stdout.close()
    command.stdin.write(b"yes\n")
    command.stdin.close()
    command.wait(120)
    check("the loss is declared (control)", lanes.pop(0) in (CLUSTER / "topology.toml").read_text(), said)
for lane in lanes:
    print(run("plait", "admin", "declare-lost", "--let-in", "--yes", CLUSTER, lane, check=True).stdout)
run("plait", "health", "--wait", "30", check=True)
time.sleep(3)
for site in SURVIVORS:
    s = at(site)
    files = {"log": attempt(lambda: s.get("log"))}
    for snapshot in s.snapshots():
        files[f"@{snapshot.name}/log"] = attempt(lambda: s.snapshot(snapshot.name).get("log"))
    check(site, b"first\n" in files.values(), files)
verdict("the first log in a snapshot")
