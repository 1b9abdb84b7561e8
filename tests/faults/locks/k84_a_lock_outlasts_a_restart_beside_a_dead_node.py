# xfail
"""One of a site's three nodes is dead. A program takes a `flock` and an `fcntl` lock in a mount, and a second node restarts. The program
must still be able to write, and another mount must not get the locks. With `control`, no node is dead."""

import fcntl
import os
import time

from rig import TMP, attempt, check, dev, kill, mount, refused, start, up, verdict
from triggers import CONTROL

up(nodes=3)
mine, theirs = mount("c"), mount("c", TMP / "other")
if not CONTROL:
    kill("arden-2")
time.sleep(5)
locks = {"flock": fcntl.flock, "fcntl": fcntl.lockf}
held = {name: os.open(mine / name, os.O_RDWR | os.O_CREAT) for name in locks}
for name, lock in locks.items():
    lock(held[name], fcntl.LOCK_EX)
    os.write(held[name], b"before\n")
    os.fsync(held[name])
dev("stop", "arden-1")
start("arden-1")
time.sleep(15)
for name, lock in locks.items():
    rival = attempt(lambda: lock(os.open(theirs / name, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
    check(f"another mount's {name}", refused(rival), rival or "it got the lock")
    wrote = attempt(lambda: (os.write(held[name], b"after\n"), os.fsync(held[name])))
    check(f"a write by the holder of the {name}", not refused(wrote), wrote if refused(wrote) else "saved")
verdict("locks that stay with their holder")
