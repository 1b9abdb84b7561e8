"""A job takes a task by renaming it. Its node stores the rename, and its machine stands still before that is copied. Another job then takes
the same task. Once all go on, the task must be at one path."""

import time

from rig import at, attempt, check, up, verdict
from triggers import at_node, hold_up_rename, pause, resume

up("--node-links", nodes=3)
with at() as session:
    session.put("queue/task", b"work")
go_on = hold_up_rename("queue/task", "queue/first")
time.sleep(1)
pause("arden-0")
second = attempt(lambda: at_node("arden-1", timeout=40).rename("queue/task", "queue/second"))
resume("arden-0")
first = go_on()
with at_node("arden-0") as session:
    session.put("later", b"")
    session.publish()
    paths = [it.path for it in session.list("queue")]
check("the task's paths", len(paths) == 1, f"{paths}; the renames gave {first} and {second}")
verdict("one path")
