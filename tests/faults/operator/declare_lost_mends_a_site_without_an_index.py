"""In a partition, steps at Arden each list the container and write a file. Two of Arden's three disks are then lost, so
a shard has no replica until the lost ranges are declared. All nodes answer, and no disk is full. `declare-lost` must work
without --force, which also waives the proof that no copy is left. Control: no step reads, so Brisk holds back no log."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, check, dev, kill, now, pid_of, run, start, up, verdict

up("--rtt", "20", "--threads", "1", sites="arden,brisk", nodes=3)
with at() as s:
    s.put("first", b"x")
    s.flush()
dev("partition", "arden")
for k in range(24):
    with at() as s:
        if "control" not in sys.argv:
            list(s.list(""))
        s.put(f"f{k}", os.urandom(1000))
time.sleep(2)
[os.kill(pid_of(node), 9) for node in A]
kill(*A)
[shutil.rmtree(CLUSTER / node / "data") for node in A[:2]]
dev("heal")
start(*A)
time.sleep(15)
deadline = now() + 40
while not (missing := at().status()["missing"] + at("brisk").status()["missing"]):
    assert now() < deadline, "nothing was lost"
    time.sleep(1)
for lane in {it["lane"] for it in missing}:
    for _ in range(3):
        if not (done := run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)).returncode:
            break
    check("declare-lost, tried three times", not done.returncode, done.stderr)
health = run("plait", "health", "--wait", "15")
check("Arden's health", not health.returncode, health.stdout + health.stderr)
verdict("declare-lost to work without --force")
