"""Arden flushes `log`. While the WAN is down, a job rotates it: the rename is stored on two of Arden's three machines,
one of those dies, and the new `log` is stored on the other and the third. Both disks with the rename are then lost.
After the heal Brisk still shows the flushed `log`. The operator declares the missing range lost, without --force.
The flushed bytes must be in some file, or in a snapshot. Control: the job begins no new log."""

import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, run, start, up, verdict
from routes import at_node

up("--rtt", "20", "--threads", "1", sites="arden,brisk", nodes=3)
job = at_node(A[0])
job.put("log", b"flushed\n")
job.flush(30)
time.sleep(1)
dev("partition", "arden")
job.rename("log", "log.done")
job.publish()


def has_rename(node):
    files = [it for it in (CLUSTER / node / "data/lanes").rglob("*") if it.is_file()]
    return any(b"log.done" in it.read_bytes() for it in files)


(partner,) = filter(has_rename, A[1:])
kill(partner)
job.put("other" if "control" in sys.argv else "log", b"new\n")
job.close()
kill(A[0])
for node in A[0], partner:
    shutil.rmtree(CLUSTER / node / "data")
dev("heal")
start(A[0], partner)

# The status leaves the range out for a while, as the emptied nodes seek it.
deadline, steady = now() + 90, 0
while steady < 10:
    assert now() < deadline
    time.sleep(1)
    steady = steady + 1 if (missing := at("brisk").status()["missing"] or at().status()["missing"]) else 0
got = at("brisk").get("log")
check("Brisk before the declaration (control)", got == b"flushed\n", got)
for lane in {it["lane"] for it in missing}:
    print(run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane, check=True).stdout)
time.sleep(8)
for site in "arden", "brisk":
    s = at(site)
    files = {it.path: attempt(lambda: s.get(it.path)) for it in s.list("", recursive=True)}
    for snapshot in s.snapshots():
        files[f"@{snapshot.name}/log"] = attempt(lambda: s.snapshot(snapshot.name).get("log"))
    check(site, b"flushed\n" in files.values(), files)
verdict("the flushed log in some file or snapshot")
