"""A container is at its quota of 100 files, and Arden has counted that. Arden is cut off and its nodes restart. One session, through one
node, then writes on. The container must not get past its quota. The control leaves out the restarts."""

import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, refused, run, start, up, verdict

up("--rtt", "20", sites="arden,brisk", nodes=2)
run("plait", "admin", "quota", CLUSTER, "c", "--files", "100", check=True)


def fill(folder):
    s, count = at(timeout=10), 0
    while count < 1000 and not refused(outcome := attempt(lambda: s.put(f"{folder}/{count}", b"x"))):
        count += 1
    print(f"{count} puts succeeded, then {outcome!r}")
    s.abort()
    return count


check("the first writer is held to the quota (control)", fill("first") == 100, "100 files")
time.sleep(3)
print(run("plait", "quota", "c").stdout)
dev("partition", "arden")
for turn in range(2):
    if "control" not in sys.argv:
        kill("arden-0", "arden-1")
        start("arden-0", "arden-1")
    time.sleep(2)
    fill(f"later{turn}")
dev("heal")
run("plait", "health", "--strict", "--wait", "40", check=True)
time.sleep(3)
count = sum(not entry.is_dir for entry in at().list("", recursive=True))
check("files under a quota of 100", count <= 100, count)
verdict("no new file in a container that the site had counted as full")
