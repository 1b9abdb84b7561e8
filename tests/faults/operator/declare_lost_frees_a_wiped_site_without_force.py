"""At Arden a step reads a large new file and writes `summary`. Arden loses its disks before a slow link has carried
the large file, and starts empty. It waits for an operator, as docs/guarantees.md says. All nodes of all sites answer, and
no disk is full. `declare-lost` must end the wait without --force, which also waives the proof that no copy is left.
Control: no `summary`."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, check, kill, now, pid_of, run, start, up, verdict

up("--rtt", "20", "--threads", "1", "--mbit", "8", sites="arden,brisk")
with at() as s:
    s.put("large", os.urandom(32 << 20))
if "control" not in sys.argv:
    with at() as s:
        s.put("summary", b"%d" % s.stat("large").size)
time.sleep(3)
[os.kill(pid_of(node), 9) for node in A[:2]]
kill(*A[:2])
[shutil.rmtree(CLUSTER / node / "data") for node in A[:2]]
start(*A[:2])
time.sleep(15)
deadline = now() + 60
while not (missing := at("brisk").status()["missing"] or at().status()["missing"]):
    assert now() < deadline, (at("brisk").status(), at().status())
    time.sleep(1)
(lane,) = {it["lane"] for it in missing}
for _ in range(3):
    if not (done := run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)).returncode:
        break
check("declare-lost, tried three times", not done.returncode, done.stderr)
if done.returncode:
    print(
        "with --force:", run("plait", "admin", "declare-lost", "--yes", "--force", CLUSTER, lane).returncode
    )
health = run("plait", "health", "--wait", "30")
check("Arden's health in the end", not health.returncode, health.stdout + health.stderr)
verdict("declare-lost to end a wiped site's wait without --force")
