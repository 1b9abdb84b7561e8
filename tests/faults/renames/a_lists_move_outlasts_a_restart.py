"""The site restarts while fsspec moves a list of files. The call pauses, and then moves them all. The control has no restart."""

import os
import signal
import sys
import threading
import time

import fsspec
from rig import A, at, attempt, check, kill, pid_of, run, start, up, verdict

COUNT = 300
up(nodes=3)
session = at()
session.put_many({f"d/old{number}": b"x" for number in range(COUNT)})
session.publish()
run("plait", "health", "--strict", "--wait", "30")
old, new = ([f"c/d/{age}{number}" for number in range(COUNT)] for age in ("old", "new"))
fs, outcomes = fsspec.filesystem("plait"), []
mover = threading.Thread(target=lambda: outcomes.append(attempt(lambda: fs.mv(old, new))), daemon=True)
mover.start()
while mover.is_alive() and not session.exists("d/new20"):
    time.sleep(0.005)
if "control" not in sys.argv:
    for pid in [pid_of(node) for node in A]:
        os.kill(pid, signal.SIGKILL)
    kill(*A)
    start(*A)
mover.join(60)
check("the call", outcomes == [None], outcomes or "no end")
found = fs.ls("c/d", detail=False)
check("the files", sorted(found) == sorted(new), f"{len(set(found) ^ set(new))} wrong names")
verdict("all files at their new names")
