"""A container is empty, and may hold 10 MiB. A program begins a file of 6 MiB, fails, and so saves nothing.
It then writes the file again in the same session. That fits, and must succeed. With `control` there is no
first attempt."""

import contextlib
import os
import sys
import time

from rig import CLUSTER, at, attempt, check, refused, run, up, verdict

up()
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "10MiB", check=True)
s, data = at(), os.urandom(6 << 20)
if "control" not in sys.argv:
    with contextlib.suppress(KeyError), s.writer("f") as file:
        file.write(data)
        raise KeyError
time.sleep(5)
check("nothing was saved (control)", not s.exists("f"), "no file")
outcome = attempt(lambda: s.put("f", data))
check("6 MiB into an empty container of 10 MiB", not refused(outcome), repr(outcome))
verdict("a write within the quota succeeds")
