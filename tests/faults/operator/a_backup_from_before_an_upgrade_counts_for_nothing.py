"""A cluster's only site has three nodes, and is backed up and upgraded from 0.12.0. One node is down for a while, and the others publish a
new version of a file. Then one of those dies, the other is restored in place with `rsync -a --delete`, and the first starts again. A new
session must read the new version or fail. In the control the data directory is deleted before `rsync` puts it back."""

import re
import shutil
import sys
import time

from edited_cuts import crc32c
from rig import CLUSTER, A, at, attempt, check, dev, kill, refused, run, start, up, verdict

DEAD, RESTORED, BEHIND = A
DATA, BACKUP = CLUSTER / RESTORED / "data", CLUSTER / RESTORED / "backup"


def leave_as_0_12_0_did():
    (DATA / "original-time").unlink(missing_ok=True)
    (DATA / "original.id").write_bytes((DATA / "original.id").read_bytes()[:16])
    owner = re.sub(r"format \d+", "format 12", (DATA / "identity").read_text().split("checksum")[0])
    for name in "identity", "identity.copy":
        (DATA / name).write_text(f"{owner}checksum {crc32c(owner.encode()):08x}\n")


up(nodes=3)
with at() as session:
    session.put("f", b"old")
time.sleep(3)
dev("down")
leave_as_0_12_0_did()
run("rsync", "-a", f"{DATA}/", BACKUP, check=True)
time.sleep(1.5)  # rsync compares whole seconds.
dev("up")
run("plait", "health", "--strict", "--wait", "90", check=True)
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
verdict("the published version, or an error")
