"""An operator backs a node up twice with `rsync -a`, into one folder. Later its disk is replaced by that
backup, the node refills, and `plait health --strict` passes. After that the site loses power, and the other
machine its disk. Every published file must be readable. The control backs up with `--delete`."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, kill, restore, run, start, up, verdict

up()
session, folder, files = at(), CLUSTER / A[0], {}


def write(name):
    session.put(name, files.setdefault(name, os.urandom(5000)))
    session.publish()


def back_up():
    run("rsync", "-a", *(["--delete"] if "control" in sys.argv else []), f"{folder}/data/", folder / "backup")


write("monday")
back_up()
write("tuesday")
time.sleep(35)
back_up()
write("wednesday")
session.close()

kill(A[0])
restore(A[0])
start(A[0])
time.sleep(35)
health = run("plait", "health", "--strict", "--wait", "30s")
check("the restored node has refilled (control)", health.returncode == 0, health.stdout + health.stderr)

kill(*A[:2])
shutil.rmtree(CLUSTER / A[1] / "data")
start(*A[:2])
print(run("plait", "health", "--strict", "--wait", "20s").stderr.strip())
print("on the restored disk:", [(it.name, it.stat().st_size) for it in sorted(folder.glob("data/lanes/*/*"))])
for name, data in files.items():
    got = attempt(lambda: at(timeout=10).get(name))
    check(name, got == data, "intact" if got == data else repr(got))

verdict("files to outlast a power cut and the loss of one disk, after a restore has ended")
