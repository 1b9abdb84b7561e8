"""A cluster's only site has three nodes. One is down for a while, and the others publish a new version of a file. Then one of those
dies, the other is restored in place with `rsync -a --delete`, and the first starts again. A copy counts for nothing beside disks that are
none, so a new session must read the new version or fail. In the control the data directory is deleted before `rsync` puts it back."""

import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, refused, run, start, up, verdict

DEAD, RESTORED, BEHIND = A
DATA, BACKUP = CLUSTER / RESTORED / "data", CLUSTER / RESTORED / "backup"
up(nodes=3)
with at() as session:
    session.put("f", b"old")
time.sleep(3)
dev("down")
run("rsync", "-a", f"{DATA}/", BACKUP, check=True)
time.sleep(1.5)  # rsync compares whole seconds.
dev("up")
dev("stop", BEHIND)
with at() as session:
    session.put("f", b"new")
check("a new session (control)", (seen := at().get("f")) == b"new", seen)

kill(DEAD, RESTORED)
if "control" in sys.argv:
    shutil.rmtree(DATA)
run("rsync", "-a", "--delete", f"{BACKUP}/", DATA, check=True)
start(RESTORED, BEHIND)
seen = attempt(lambda: at(timeout=20).get("f"))
check("a new session", seen == b"new" or refused(seen), seen)

start(DEAD)
assert run("plait", "health", "--wait", "90").returncode == 0
check("the file once all nodes run", (seen := at().get("f")) == b"new", seen)
verdict("the published version, or an error")
