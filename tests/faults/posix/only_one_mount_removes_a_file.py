# also: moved
# also: together
# also: renames
"""Workers in two mounts at one site claim a task by removing its file. The first removes it, and only after
that call has returned does the second try. The second must get an error. Variants: `moved` (the first claims
it by a rename), `together` (both remove it at the same moment), `renames` (both rename it at the same
moment). Control: both workers use one mount."""

import os
import sys
import threading
import time

from rig import TMP, at, attempt, check, leave, mount, refused, threads, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
TASKS = 100
up(nodes=3)
with at() as session:
    for name in ("todo", "taken"):
        session.mkdir(name)
    session.put_many((f"todo/{k}", b"task") for k in range(TASKS))
first = mount("c", TMP / "first")
mounts = [first, first if "control" in sys.argv else mount("c", TMP / "second")]
twice = 0
for k in range(TASKS):
    for place in mounts:
        os.stat(place / f"todo/{k}")
    wins, barrier = [], threading.Barrier(2)

    def claim(worker):
        task = mounts[worker] / f"todo/{k}"
        if "renames" in sys.argv or ("moved" in sys.argv and worker == 0):
            wins.append(not refused(attempt(lambda: os.rename(task, mounts[worker] / f"taken/{k}.{worker}"))))
        else:
            wins.append(not refused(attempt(lambda: os.unlink(task))))

    if "together" in sys.argv or "renames" in sys.argv:
        threads(lambda worker: (barrier.wait(), claim(worker)), 2)
    else:
        claim(0), claim(1)
    assert any(wins), "nobody could claim the task"
    twice += all(wins)
    time.sleep(0.05)
check("tasks that both workers claimed", twice == 0, f"{twice} of {TASKS}")
verdict("one winner for each task")
