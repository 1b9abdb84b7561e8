# also: mkdir
"""Brisk has a backlog from Arden. A step at Brisk reads one input through an early view, and marks its
task as done with `create`. In a mount at Brisk a scheduler polls for that marker, and two other jobs save
files of their own, one of them by a rename. Those jobs have nothing to do with the marker, and must not
wait for the WAN. With `mkdir`, the scheduler tries to make the name
itself. Control: the step makes its marker with `put`."""

import os
import sys
import time

from rig import at, check, mount, spawn, up, verdict

up("--mbit", "4", sites="arden,brisk", nodes=3)
with at("brisk") as local:
    for folder in "tasks", "one", "two":
        local.mkdir(folder)
place = mount("c", site="brisk")
far = at()
far.put_many((f"in/{k}", os.urandom(60000)) for k in range(800))
far.publish()
step = at("brisk", early=True, timeout=300, after=far.token())
step.get("in/799")
(step.put if "control" in sys.argv else step.create)("tasks/7.done", b"")

claims = "mkdir" in sys.argv
rival = spawn(
    ["sh", "-c", f"until {'mkdir' if claims else 'test -e'} {place}/tasks/7.done; do sleep 0.1; done"]
)
time.sleep(0.5)
renamer = spawn(["sh", "-c", f"echo result > {place}/one/tmp && mv {place}/one/tmp {place}/one/out"])
time.sleep(1)
writer = spawn(["sh", "-c", f"echo result > {place}/{'two' if claims else 'tasks'}/out"])
time.sleep(10)
check("the backlog is still there (control)", not at("brisk").exists("in/799"), "yes")
check("the marker, which does not show yet", rival.poll() is None, "is neither found nor made again")
for name, job in ("a rename of an unrelated file", renamer), ("a write of an unrelated file", writer):
    check(
        name, job.poll() == 0, "still waiting after 10 s" if job.poll() is None else f"exit code {job.poll()}"
    )
verdict("local writes that do not wait for the WAN")
