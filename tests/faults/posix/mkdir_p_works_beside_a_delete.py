"""A Python session deletes the only file of a directory that exists through it alone. In a mount, a user
meanwhile runs `mkdir -p` for a subdirectory there. Nobody removes a directory, so that must succeed. Control:
the session does not delete."""

import random
import sys
import threading
import time

from rig import at, check, leave, mount, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

ROUNDS = 2000
up(nodes=3)
place, session = mount("c"), at()
session.put_many((f"{k}/file", b"x") for k in range(ROUNDS))
session.publish()
failures, deadline = [], time.time() + 60
for k in range(ROUNDS):
    delete = threading.Timer(
        random.uniform(0, 0.002), session.exists if CONTROL else session.delete, (f"{k}/file",)
    )
    delete.start()
    time.sleep(random.uniform(0, 0.006))
    made = run("mkdir", "-p", f"{k}/sub", cwd=place, timeout=60)
    delete.join()
    if made.returncode:
        failures.append(made.stderr.strip())
    if len(failures) == 5 or time.time() > deadline:
        break
check("failures of mkdir -p", not failures, f"{len(failures)} in {k + 1} {failures[:2]}")
verdict("none")
