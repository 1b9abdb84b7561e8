"""Two jobs start together on one machine, each with `plait run` for a container of its own, and both name the
same directory. That takes one mount at a time, so one of them may fail. A job that exits 0 must have its
output in its own container, and none in the other's. Control: each has its own directory."""

import subprocess
import sys
import threading

from rig import TMP, at, check, leave, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
astray = []
for k in range(10):
    jobs = {}
    for name, delay in (("x", 0.3), ("y", 0.8)):
        (work := TMP / f"work{k}{name * CONTROL}").mkdir(exist_ok=True)
        script = f"sleep {delay}; echo result > {work}/{name}"
        jobs[name] = spawn(
            ["plait", "run", f"{name}{k}", work, "--", "sh", "-ec", script], stderr=subprocess.DEVNULL
        )
    codes = {name: job.wait(60) for name, job in jobs.items()}
    for name, code in codes.items():
        found = [it + str(k) for it in jobs if at(container=f"{it}{k}").exists(name)]
        if code == 0 and found != [f"{name}{k}"]:
            astray.append(f"{name}{k}'s is in {found}")
check("outputs of jobs that exited 0", not astray, f"{len(astray)} astray in 10 rounds {astray[:2]}")
verdict("each in its own container")
