"""A site loses power, and one node stays away, so it may hide a write. `plait health` must warn of it exactly
while names or `plait flush` fail, and the command that it names must make them work. With `control` all nodes
return."""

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
run("plait", "health", "--wait", "30", check=True)
time.sleep(2)
said = run("plait", "health", check=True).stdout
command = re.search(r"`(plait admin [^`]*)`", said)
check("the warning", (command is None) == job("first"), said)
if command:
    run(*command[1].replace("DIR", str(CLUSTER)).split(), check=True)
check("after its command", job("second"), run("plait", "health").stdout)
verdict("health to say when a job fails, and how to end that")
