"""A site loses power, and one node stays away, so it may hide a write. If `plait health` passes, names and
`plait flush` must work. If it fails, the command that it names must make all three work. With `control` all
nodes return."""

import re
import sys
import time

from rig import CLUSTER, A, at, attempt, check, kill, refused, run, start, up, verdict


def job(name):
    made = attempt(lambda: at(timeout=3).mkdir(name))
    return not refused(made) and run("plait", "flush", "c", "--timeout", "3").returncode == 0


up(sites="arden,brisk", nodes=3)
kill(*A)
start(*(A if "control" in sys.argv else A[:2]))
run("plait", "health", "--node", "arden-0", "--wait", "30", check=True)
time.sleep(2)
health = run("plait", "health")
check("the verdict", (health.returncode == 0) == job("first"), health.stdout + health.stderr)
if command := re.search(r"`(plait admin [^`]*)`", health.stderr):
    run(*command[1].replace("DIR", str(CLUSTER)).split(), check=True)
health = run("plait", "health", "--wait", "20")
check("after its command", health.returncode == 0 and job("second"), health.stdout + health.stderr)
verdict("health to fail whenever a job does, and to say how to end that")
