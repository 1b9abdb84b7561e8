"""A job takes a task by renaming it. Its node stores the rename and cannot copy it for 11 s, and the job is stopped. Another job then takes
the same task. Once all go on, the task must be at one path. With `control`, they go on before the other job begins."""

import time

from rig import at, attempt, check, up, verdict
from triggers import CONTROL, at_node, hold_up_rename

up("--node-links", nodes=3)
with at() as session:
    session.put("queue/task", b"work")
go_on = hold_up_rename("queue/task", "queue/first")
time.sleep(11)
first = go_on() if CONTROL else None
second = attempt(lambda: at_node("arden-1", timeout=5).rename("queue/task", "queue/second"))
first = first if CONTROL else go_on()
time.sleep(3)
paths = [it.path for it in at().list("queue")]
check(
    "the task's paths",
    len(paths) == 1,
    f"{paths}; the first rename gave {first or 'success'}, the second {second or 'success'}",
)
verdict("one path")
